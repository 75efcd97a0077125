package main

import "io"

// waitUntilReadable returns false, because an anonymous pipe has no such wait. An exit can then leave a read pending.
func waitUntilReadable(io.Reader) bool { return false }
