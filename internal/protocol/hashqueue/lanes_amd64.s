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
#define STORE(lane, row) VPSHUFB Z15, row, row; VMOVDQU32 row, (lane*const_blockSize)(DI)

// The state between blocks is kept where the digests will go.
#define START(index, x) VPBROADCASTD (tables_initial+4*index)(AX), x
#define SAVE(index, x) VMOVDQU32 x, (64*index)(DI)
#define ADD(index, x) VPADDD (64*index)(DI), x, x

#define EACH_VARIABLE(DO) DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)
#define EACH_ROW(DO) \
	DO(0, Z16); DO(1, Z17); DO(2, Z18); DO(3, Z19); DO(4, Z20); DO(5, Z21); DO(6, Z22); DO(7, Z23); \
	DO(8, Z24); DO(9, Z25); DO(10, Z26); DO(11, Z27); DO(12, Z28); DO(13, Z29); DO(14, Z30); DO(15, Z31)

// func hashLanes(digests *[lanes][blockSize]byte, messages *[lanes][mostBlocks * blockSize]byte, blocks int)
TEXT ·hashLanes(SB), NOSPLIT, $0-24
	MOVQ digests+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ blocks+16(FP), CX
	LEAQ ·constants(SB), AX
	VMOVDQU32 tables_low(AX), Z13
	VMOVDQU32 tables_high(AX), Z14
	VBROADCASTI32X4 tables_swap(AX), Z15
	EACH_VARIABLE(START)

block:
	EACH_VARIABLE(SAVE)
	EACH_ROW(LOAD)
	TRANSPOSE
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
	ADDQ $const_blockSize, SI
	DECQ CX
	JNZ block

	VMOVDQA32 Z0, Z16; VMOVDQA32 Z1, Z17; VMOVDQA32 Z2, Z18; VMOVDQA32 Z3, Z19
	VMOVDQA32 Z4, Z20; VMOVDQA32 Z5, Z21; VMOVDQA32 Z6, Z22; VMOVDQA32 Z7, Z23
	TRANSPOSE
	EACH_ROW(STORE)
	VZEROUPPER
	RET
