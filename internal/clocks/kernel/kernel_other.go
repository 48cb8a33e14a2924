//go:build !linux

package kernel

import "time"

// Suspended can't tell here, so a suspension looks like any other jump.
func Suspended() time.Duration { return 0 }

// Slewed can't tell here either.
func Slewed() time.Duration { return 0 }
