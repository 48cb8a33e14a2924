//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 of two messages by the SHA extensions. The first has its working variables in X1 and X2, and the last sixteen
// words of its schedule in X3 to X6. The second has them in X7 and X8, and X9 to X12.

// FOUR does four rounds, whose constants are in X14.
#define FOUR(abef, cdgh, words) \
	MOVO words, X0; \
	PADDL X14, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces the oldest four words by the next four.
#define SCHEDULE(oldest, older, newer, newest) \
	SHA256MSG1 older, oldest; \
	MOVO newest, X13; \
	PALIGNR $4, newer, X13; \
	PADDL X13, oldest; \
	SHA256MSG2 newest, oldest

#define BOTH(offset, first, second) \
	MOVOU offset(BX), X14; \
	FOUR(X1, X2, first); \
	FOUR(X7, X8, second)

#define LOADED(offset, first, second) \
	MOVOU offset(SI), first; \
	MOVOU offset(DI), second; \
	PSHUFB X15, first; \
	PSHUFB X15, second; \
	BOTH(offset, first, second)

#define SCHEDULED(offset, a0, a1, a2, a3, b0, b1, b2, b3) \
	SCHEDULE(a0, a1, a2, a3); \
	SCHEDULE(b0, b1, b2, b3); \
	BOTH(offset, a0, b0)

#define SIXTEEN \
	ADDQ $64, BX; \
	SCHEDULED(0, X3, X4, X5, X6, X9, X10, X11, X12); \
	SCHEDULED(16, X4, X5, X6, X3, X10, X11, X12, X9); \
	SCHEDULED(32, X5, X6, X3, X4, X11, X12, X9, X10); \
	SCHEDULED(48, X6, X3, X4, X5, X12, X9, X10, X11)

#define ADD(offset, variables) \
	MOVOU offset(SP), X13; \
	PADDL X13, variables

// HALF stores half of a digest, from the upper or the lower halves of both registers.
#define HALF(UNPACK, abef, cdgh, to) \
	MOVO cdgh, X13; \
	UNPACK abef, X13; \
	PSHUFD $0x1b, X13, X13; \
	PSHUFB X15, X13; \
	MOVOU X13, to

// func hashPair(firstDigest, secondDigest *Digest, first, second *message, blocks int)
TEXT ·hashPair(SB), NOSPLIT, $64-40
	MOVQ first+16(FP), SI
	MOVQ second+24(FP), DI
	MOVQ blocks+32(FP), CX
	LEAQ ·constants(SB), AX
	MOVOU tables_swap(AX), X15
	MOVOU tables_paired(AX), X1
	MOVOU (tables_paired+16)(AX), X2
	MOVO X1, X7
	MOVO X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	LEAQ tables_rounds(AX), BX
	LOADED(0, X3, X9)
	LOADED(16, X4, X10)
	LOADED(32, X5, X11)
	LOADED(48, X6, X12)
	SIXTEEN
	SIXTEEN
	SIXTEEN
	ADD(0, X1)
	ADD(16, X2)
	ADD(32, X7)
	ADD(48, X8)
	ADDQ $const_blockSize, SI
	ADDQ $const_blockSize, DI
	DECQ CX
	JNZ block

	MOVQ firstDigest+0(FP), SI
	MOVQ secondDigest+8(FP), DI
	HALF(PUNPCKHQDQ, X1, X2, 0(SI))
	HALF(PUNPCKLQDQ, X1, X2, 16(SI))
	HALF(PUNPCKHQDQ, X7, X8, 0(DI))
	HALF(PUNPCKLQDQ, X7, X8, 16(DI))
	RET

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
