//go:build !linux

package fdtable

// Reserve does nothing on this system.
func Reserve(int) {}
