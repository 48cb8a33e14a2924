// Package prefetch asks the processor to bring memory into its cache, and doesn't wait for it. It changes no result.
//
// A plain load would do that too, but the processor can get only a few hundred instructions past a load that is waiting.
package prefetch

import "unsafe"

// Start fetches the line of the cache in which a value starts.
func Start[T any](value *T) { lines(uintptr(unsafe.Pointer(value)), 1) }

// Whole fetches all of a value.
func Whole[T any](value *T) { lines(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value)) }

// Bytes fetches so many bytes, from a value's start on.
func Bytes[T any](value *T, size uintptr) { lines(uintptr(unsafe.Pointer(value)), size) }

// Slice fetches all of a short slice.
func Slice[T any](values []T) {
	if len(values) > 0 {
		lines(uintptr(unsafe.Pointer(&values[0])), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// Soon fetches the line of a list's spare room that follows the one in use. It is for one of many lists that grow in turn.
func Soon[T any](list []T) {
	var item T
	if ahead := len(list) + int(64/unsafe.Sizeof(item)); ahead < cap(list) {
		Start(&list[:cap(list)][ahead])
	}
}

// Beyond fetches some of a list's spare room, which appending will soon come to.
func Beyond[T any](list []T) {
	const near, far = 12, 16
	if cap(list) >= len(list)+far {
		Slice(list[len(list)+near : len(list)+far])
	}
}

// Each fetches the lines in which some values start, in one call.
func Each[T any](values []*T) {
	if len(values) > 0 {
		each(unsafe.Pointer(&values[0]), len(values))
	}
}

// NextAllocations fetches where the allocator is likely to put a later value of the same size as one that it has just made.
func NextAllocations(made []byte) {
	const ahead = 4
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(made)))+ahead*uintptr(cap(made)), uintptr(cap(made)))
}
