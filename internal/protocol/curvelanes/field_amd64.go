//go:build !purego

package curvelanes

import "golang.org/x/sys/cpu"

// Available says that this processor can run the package. Nothing else in it may be called otherwise.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// In all three, a result may be in the place of an operand.

//go:noescape
func multiply(product, a, b *element)

//go:noescape
func sumAndDifference(sum, difference, a, b *element)

// pick gives each lane one of sixteen: the first's eight, and then the second's.
//
//go:noescape
func pick(chosen, first, second *element, choices *[lanes]uint64)
