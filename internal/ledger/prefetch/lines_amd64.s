//go:build !purego

#include "textflag.h"

// func lines(start, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JB next
	RET

// func each(addresses unsafe.Pointer, count int)
TEXT ·each(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), AX
	MOVQ count+8(FP), BX

next:
	MOVQ (AX), CX
	PREFETCHT0 (CX)
	ADDQ $8, AX
	DECQ BX
	JNZ next
	RET
