//go:build !linux

package client

func usesBBR(uintptr) bool { return false }
