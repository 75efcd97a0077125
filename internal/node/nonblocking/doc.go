// Package nonblocking reads and writes Linux sockets that are in non-blocking mode.
//
// It does not report its system calls to the Go scheduler, which would wake the runtime's monitor
// thread for a call that cannot block. See journal/cpu.md.
package nonblocking
