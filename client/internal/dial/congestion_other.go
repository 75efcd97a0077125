//go:build !linux

package dial

func usesBBR(uintptr) bool { return false }
