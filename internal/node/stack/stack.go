// Package stack enlarges the stack of a new goroutine while that is cheap. See journal/cpu.md.
package stack

// Grow gives the calling goroutine a stack of at least 16 KiB. The runtime would otherwise double
// it several times, deep in a call, and adjust every frame each time.
func Grow() { useFrame(0) }

// useFrame reserves its frame on entry. With index 0 it returns before the frame is zeroed.
//
//go:noinline
func useFrame(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [10 << 10]byte
	return frame[index]
}
