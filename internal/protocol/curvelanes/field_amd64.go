//go:build !purego

package curvelanes

import "golang.org/x/sys/cpu"

// Available says that this processor can run the package. Nothing else in it may be called otherwise.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// A result may be in the place of an operand.

//go:noescape
func multiply(product, a, b *element)

//go:noescape
func sumAndDifference(sum, difference, a, b *element)

// square squares each of some elements so many times. Neither number may be zero.
//
//go:noescape
func square(some []element, times int)

// choose gives each lane the multiple that its byte of choices names: 8 to 15 for the table's lanes, and 0 to 7 for their
// negatives. The limbs of t may then have all 52 bits, so it is fit only for multiply.
//
//go:noescape
func choose(chosen *addend, from *table, choices uint64)

// transpose swaps lane i of addend j with lane j of addend i.
//
//go:noescape
func transpose(all *[lanes]addend)
