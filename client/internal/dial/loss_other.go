//go:build !linux && !darwin && !windows

package dial

func countLostPackets(uintptr) int64 { return 0 }
