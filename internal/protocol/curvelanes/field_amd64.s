//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Only Z16 to Z31 are used, so no function needs a VZEROUPPER. Z30 and Z31 are scratch.

DATA constants<>+0(SB)/8, $const_limbMask
DATA constants<>+8(SB)/8, $const_fold
DATA constants<>+16(SB)/8, $(2*(const_limbMask+1-const_fold))
DATA constants<>+24(SB)/8, $(2*const_limbMask)
GLOBL constants<>(SB), RODATA|NOPTR, $32

#define MASK constants<>+0(SB)
#define NINETEEN constants<>+8(SB)

// These are the limbs of 2p. Adding them keeps a difference from being negative.
#define TWICE_P_LOWEST constants<>+16(SB)
#define TWICE_P_OTHER constants<>+24(SB)

// CARRY moves what one limb has above 51 bits to the next, which has been masked.
#define CARRY(from, to) VPSRLQ $const_limbBits, from, Z31; VPANDQ.BCST MASK, from, from; VPADDQ Z31, to, to

// STORE takes limbs below 2^61. No carry is then above 2^10, so it leaves them below 2^51 + 19×2^10.
#define STORE(l0, l1, l2, l3, l4, out) \
	VPSRLQ $const_limbBits, l4, Z30; \
	VPANDQ.BCST MASK, l4, l4; \
	CARRY(l3, l4); CARRY(l2, l3); CARRY(l1, l2); CARRY(l0, l1); \
	VPMADD52LUQ.BCST NINETEEN, Z30, l0; \
	VMOVDQU64 l0, 0(out); VMOVDQU64 l1, 64(out); VMOVDQU64 l2, 128(out); VMOVDQU64 l3, 192(out); VMOVDQU64 l4, 256(out)

// ROW adds one half of the products of one limb of a with all those of b to five columns.
#define ROW(HALF, limb, c0, c1, c2, c3, c4) \
	VMOVDQU64 (64*limb)(AX), Z31; \
	HALF Z26, Z31, c0; HALF Z27, Z31, c1; HALF Z28, Z31, c2; HALF Z29, Z31, c3; HALF Z30, Z31, c4

// FOLD adds 19 times a high column to a low one. The column is too large for the multiplier.
#define FOLD(high, low) \
	VPSLLQ $4, high, Z31; \
	VPADDQ high, low, low; \
	VPADDQ high, high, high; \
	VPADDQ Z31, low, low; \
	VPADDQ high, low, low

#define ZERO(x) VPXORQ x, x, x
#define TWICE(x) VPADDQ x, x, x

// The product's ten columns are Z16 to Z25. The multiplier cuts a product at 52 bits, and a limb has 51, so the high
// halves count twice. A column gets at most five of each half, and so stays below 2^56.
//
// func multiply(product, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	VMOVDQU64 0(BX), Z26
	VMOVDQU64 64(BX), Z27
	VMOVDQU64 128(BX), Z28
	VMOVDQU64 192(BX), Z29
	VMOVDQU64 256(BX), Z30
	ZERO(Z16); ZERO(Z17); ZERO(Z18); ZERO(Z19); ZERO(Z20); ZERO(Z21); ZERO(Z22); ZERO(Z23); ZERO(Z24); ZERO(Z25)
	ROW(VPMADD52HUQ, 0, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52HUQ, 1, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52HUQ, 2, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52HUQ, 3, Z20, Z21, Z22, Z23, Z24)
	ROW(VPMADD52HUQ, 4, Z21, Z22, Z23, Z24, Z25)
	TWICE(Z17); TWICE(Z18); TWICE(Z19); TWICE(Z20); TWICE(Z21); TWICE(Z22); TWICE(Z23); TWICE(Z24); TWICE(Z25)
	ROW(VPMADD52LUQ, 0, Z16, Z17, Z18, Z19, Z20)
	ROW(VPMADD52LUQ, 1, Z17, Z18, Z19, Z20, Z21)
	ROW(VPMADD52LUQ, 2, Z18, Z19, Z20, Z21, Z22)
	ROW(VPMADD52LUQ, 3, Z19, Z20, Z21, Z22, Z23)
	ROW(VPMADD52LUQ, 4, Z20, Z21, Z22, Z23, Z24)
	FOLD(Z25, Z20); FOLD(Z21, Z16); FOLD(Z22, Z17); FOLD(Z23, Z18); FOLD(Z24, Z19)
	STORE(Z16, Z17, Z18, Z19, Z20, DI)
	RET

#define BOTH(limb, twiceP, sum, difference) \
	VMOVDQU64 (64*limb)(AX), Z30; \
	VMOVDQU64 (64*limb)(BX), Z31; \
	VPADDQ Z30, Z31, sum; \
	VPADDQ.BCST twiceP, Z30, Z30; \
	VPSUBQ Z31, Z30, difference

// func sumAndDifference(sum, difference, a, b *element)
TEXT ·sumAndDifference(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), SI
	MOVQ difference+8(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+24(FP), BX
	BOTH(0, TWICE_P_LOWEST, Z16, Z21)
	BOTH(1, TWICE_P_OTHER, Z17, Z22)
	BOTH(2, TWICE_P_OTHER, Z18, Z23)
	BOTH(3, TWICE_P_OTHER, Z19, Z24)
	BOTH(4, TWICE_P_OTHER, Z20, Z25)
	STORE(Z16, Z17, Z18, Z19, Z20, SI)
	STORE(Z21, Z22, Z23, Z24, Z25, DI)
	RET

#define PICK(limb) VMOVDQU64 (64*limb)(AX), Z31; VPERMT2Q (64*limb)(BX), Z30, Z31; VMOVDQU64 Z31, (64*limb)(DI)

// func pick(chosen, first, second *element, choices *[lanes]uint64)
TEXT ·pick(SB), NOSPLIT, $0-32
	MOVQ chosen+0(FP), DI
	MOVQ first+8(FP), AX
	MOVQ second+16(FP), BX
	MOVQ choices+24(FP), CX
	VMOVDQU64 (CX), Z30
	PICK(0); PICK(1); PICK(2); PICK(3); PICK(4)
	RET
