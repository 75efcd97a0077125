// Package tcpsocket tunes and inspects the kernel's TCP state of a socket. On systems other than
// Linux it does nothing.
package tcpsocket
