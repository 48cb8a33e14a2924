//go:build !purego

#include "textflag.h"

// func writePairs(out, sizes *byte, words *uint64, pairs int) int
TEXT ·writePairs(SB), NOSPLIT, $0-40
	MOVQ out+0(FP), DI
	MOVQ sizes+8(FP), R8
	MOVQ words+16(FP), SI
	MOVQ pairs+24(FP), CX
	LEAQ ·lengths(SB), R9
	XORQ DX, DX

next:
	MOVOU    (SI), X0
	PXOR     X1, X1
	PCMPEQB  X0, X1
	PMOVMSKB X1, BX
	MOVBLZX  BX, AX
	SHRL     $8, BX
	MOVBLZX  (R9)(AX*1), AX
	MOVBLZX  (R9)(BX*1), BX
	MOVQ     X0, (DI)(DX*1)
	ADDQ     AX, DX
	MOVHPS   X0, (DI)(DX*1)
	ADDQ     BX, DX
	SHLL     $4, BX
	ORL      AX, BX
	MOVB     BX, (R8)
	ADDQ     $16, SI
	INCQ     R8
	DECQ     CX
	JNZ      next
	MOVQ     DX, ret+32(FP)
	RET

// func readPairs(words *uint64, sizes *byte, at unsafe.Pointer, pairs int) int
TEXT ·readPairs(SB), NOSPLIT, $0-40
	MOVQ words+0(FP), DI
	MOVQ sizes+8(FP), R8
	MOVQ at+16(FP), SI
	MOVQ pairs+24(FP), CX
	LEAQ ·spreads(SB), R9
	LEAQ ·sums(SB), R10
	XORQ DX, DX

next:
	MOVBLZX (R8), AX
	MOVBLZX (R10)(AX*1), BX
	SHLL    $4, AX
	MOVOU   (SI)(DX*1), X0
	MOVOU   (R9)(AX*1), X1
	PSHUFB  X1, X0
	MOVOU   X0, (DI)
	ADDQ    BX, DX
	ADDQ    $16, DI
	INCQ    R8
	DECQ    CX
	JNZ     next
	MOVQ    DX, ret+32(FP)
	RET
