package main

import (
	"errors"
	"fmt"
	"syscall"
)

// reservedPorts keeps the ports of servers until release.
type reservedPorts struct{ sockets []int }

// reserveAddress binds a socket with SO_REUSEADDR and does not listen on it. Linux lets a server
// listen on that address, but assigns its port to no outgoing connection and to no listener on port 0.
func (p *reservedPorts) reserveAddress() (string, error) {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	p.sockets = append(p.sockets, socket)
	optionErr := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bindErr := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, addressErr := syscall.Getsockname(socket)
	err = errors.Join(optionErr, bindErr, addressErr)
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	return fmt.Sprint("127.0.0.1:", address.(*syscall.SockaddrInet4).Port), nil
}

func (p *reservedPorts) release() {
	for _, socket := range p.sockets {
		_ = syscall.Close(socket)
	}
}
