//go:build !linux

package client

func hasUnackedBytes(uintptr) bool { return false }
