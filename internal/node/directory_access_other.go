//go:build !linux

package node

// checkDirectoryAccess leaves the check to the node's start on this system.
func checkDirectoryAccess(string) error { return nil }
