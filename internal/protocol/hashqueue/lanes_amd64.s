//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 as FIPS 180-4 gives it, with one message in each 32-bit lane. Z0 to Z7 are the working variables a to h, and
// Z16 to Z31 the last sixteen words of the message schedule. Z8 to Z10 are scratch, and Z13 to Z15 hold tables.

// These are truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// SIGMA adds to sum the XOR of two rotations of x and a third rotation or shift.
#define SIGMA(x, first, second, THIRD, third, sum) \
	VPRORD $first, x, Z8; \
	VPRORD $second, x, Z9; \
	THIRD $third, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD Z8, sum, sum

// LOGIC adds a function of three words to sum.
#define LOGIC(function, x, y, z, sum) \
	VMOVDQA32 x, Z8; \
	VPTERNLOGD function, z, y, Z8; \
	VPADDD Z8, sum, sum

// ROUND leaves the next a in h, and the next e in d. BX points to the constants of these sixteen rounds.
#define ROUND(a, b, c, d, e, f, g, h, word, index) \
	VPADDD.BCST (4*index)(BX), h, h; \
	VPADDD word, h, h; \
	LOGIC(CHOOSE, e, f, g, h); \
	SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD h, d, d; \
	LOGIC(MAJORITY, a, b, c, h); \
	SIGMA(a, 2, 13, VPRORD, 22, h)

#define ROUNDS \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7); \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)

// SCHEDULE replaces a word by the one sixteen later, given those 1, 9 and 14 later.
#define SCHEDULE(word, plus1, plus9, plus14) \
	SIGMA(plus1, 7, 18, VPSRLD, 3, word); \
	VPADDD plus9, word, word; \
	SIGMA(plus14, 17, 19, VPSRLD, 10, word)

// ZIP interleaves two rows. Four passes of it transpose Z16 to Z31.
#define ZIP(x, y) \
	VMOVDQA32 x, Z8; \
	VPERMT2D y, Z13, x; \
	VPERMT2D y, Z14, Z8; \
	VMOVDQA32 Z8, y

#define TRANSPOSE \
	ZIP(Z16, Z24); ZIP(Z17, Z25); ZIP(Z18, Z26); ZIP(Z19, Z27); \
	ZIP(Z20, Z28); ZIP(Z21, Z29); ZIP(Z22, Z30); ZIP(Z23, Z31); \
	ZIP(Z16, Z20); ZIP(Z17, Z21); ZIP(Z18, Z22); ZIP(Z19, Z23); \
	ZIP(Z24, Z28); ZIP(Z25, Z29); ZIP(Z26, Z30); ZIP(Z27, Z31); \
	ZIP(Z16, Z18); ZIP(Z17, Z19); ZIP(Z20, Z22); ZIP(Z21, Z23); \
	ZIP(Z24, Z26); ZIP(Z25, Z27); ZIP(Z28, Z30); ZIP(Z29, Z31); \
	ZIP(Z16, Z17); ZIP(Z18, Z19); ZIP(Z20, Z21); ZIP(Z22, Z23); \
	ZIP(Z24, Z25); ZIP(Z26, Z27); ZIP(Z28, Z29); ZIP(Z30, Z31)

#define LOAD(lane, row) VMOVDQU32 (lane*const_mostBlocks*const_blockSize)(SI), row; VPSHUFB Z15, row, row
#define STORE(index, x) \
	VPSHUFB Z15, x, Z8; \
	MOVQ (16*index)(R8), DX; \
	VMOVDQU Y8, (DX); \
	MOVQ (16*index+8)(R8), DX; \
	VEXTRACTI64X4 $1, Z8, (DX)

#define START(index, x) VPBROADCASTD (tables_initial+4*index)(AX), x
#define SAVE(index, x) VMOVDQU32 x, (64*index)(DI)
#define ADD(index, x) VPADDD (64*index)(DI), x, x

#define EACH_VARIABLE(DO) DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)
#define EACH_ROW(DO) \
	DO(0, Z16); DO(1, Z17); DO(2, Z18); DO(3, Z19); DO(4, Z20); DO(5, Z21); DO(6, Z22); DO(7, Z23); \
	DO(8, Z24); DO(9, Z25); DO(10, Z26); DO(11, Z27); DO(12, Z28); DO(13, Z29); DO(14, Z30); DO(15, Z31)

#define BEGIN \
	LEAQ 63(SP), DI; \
	ANDQ $-64, DI; \
	LEAQ ·constants(SB), AX; \
	VMOVDQU32 tables_low(AX), Z13; \
	VMOVDQU32 tables_high(AX), Z14; \
	VBROADCASTI32X4 tables_swap(AX), Z15; \
	EACH_VARIABLE(START)

// compress takes the block in Z16 to Z31. DI points to room for the state.
TEXT compress<>(SB), NOSPLIT|NOFRAME, $0
	EACH_VARIABLE(SAVE)
	LEAQ tables_rounds(AX), BX
	MOVQ $4, DX

sixteen:
	ROUNDS
	DECQ DX
	JZ next
	SCHEDULE(Z16, Z17, Z25, Z30)
	SCHEDULE(Z17, Z18, Z26, Z31)
	SCHEDULE(Z18, Z19, Z27, Z16)
	SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18)
	SCHEDULE(Z21, Z22, Z30, Z19)
	SCHEDULE(Z22, Z23, Z31, Z20)
	SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22)
	SCHEDULE(Z25, Z26, Z18, Z23)
	SCHEDULE(Z26, Z27, Z19, Z24)
	SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26)
	SCHEDULE(Z29, Z30, Z22, Z27)
	SCHEDULE(Z30, Z31, Z23, Z28)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, BX
	JMP sixteen

next:
	EACH_VARIABLE(ADD)
	RET

// deliver writes each lane's digest where the list at R8 says. Three passes leave two digests in each variable.
TEXT deliver<>(SB), NOSPLIT|NOFRAME, $0
	ZIP(Z0, Z4); ZIP(Z1, Z5); ZIP(Z2, Z6); ZIP(Z3, Z7)
	ZIP(Z0, Z2); ZIP(Z1, Z3); ZIP(Z4, Z6); ZIP(Z5, Z7)
	ZIP(Z0, Z1); ZIP(Z2, Z3); ZIP(Z4, Z5); ZIP(Z6, Z7)
	EACH_VARIABLE(STORE)
	VZEROUPPER
	RET

// func hashLanes(digests *[lanes]*Digest, messages *[lanes][mostBlocks * blockSize]byte, blocks int)
TEXT ·hashLanes(SB), 0, $576-24
	MOVQ digests+0(FP), R8
	MOVQ messages+8(FP), SI
	MOVQ blocks+16(FP), CX
	BEGIN

block:
	EACH_ROW(LOAD)
	TRANSPOSE
	CALL compress<>(SB)
	ADDQ $const_blockSize, SI
	DECQ CX
	JNZ block
	CALL deliver<>(SB)
	RET

#define LOAD_POINTED(lane, row) MOVQ (8*lane)(SI), DX; VMOVDQU32 (DX), row; VPSHUFB Z15, row, row
#define CLEAR(lane, row) VPXORD row, row, row

// DELAY moves a word one byte later, and gives it the last byte of the word before.
#define DELAY(before, word) VPSLLD $24, before, Z8; VPSRLD $8, word, word; VPORD Z8, word, word

// func hashPrefixedLanes(digests *[lanes]*Digest, blocks *[lanes]*Block, prefix uint32)
TEXT ·hashPrefixedLanes(SB), 0, $576-20
	MOVQ digests+0(FP), R8
	MOVQ blocks+8(FP), SI
	BEGIN
	EACH_ROW(LOAD_POINTED)
	TRANSPOSE
	MOVL $0x80000000, DX
	VPBROADCASTD DX, Z11
	MOVL prefix+16(FP), DX
	VPBROADCASTD DX, Z12
	DELAY(Z31, Z11); DELAY(Z30, Z31); DELAY(Z29, Z30); DELAY(Z28, Z29); DELAY(Z27, Z28); DELAY(Z26, Z27)
	DELAY(Z25, Z26); DELAY(Z24, Z25); DELAY(Z23, Z24); DELAY(Z22, Z23); DELAY(Z21, Z22); DELAY(Z20, Z21)
	DELAY(Z19, Z20); DELAY(Z18, Z19); DELAY(Z17, Z18); DELAY(Z16, Z17); DELAY(Z12, Z16)
	CALL compress<>(SB)
	EACH_ROW(CLEAR)
	VMOVDQA32 Z11, Z16
	MOVL $(8*(1+const_blockSize)), DX
	VPBROADCASTD DX, Z31
	CALL compress<>(SB)
	CALL deliver<>(SB)
	RET
