package tcpsocket

import "net"

// initialReceiveBytes is the backlog of a handoff at 6 Mbps. The kernel's default window takes four round trips to pass it.
const initialReceiveBytes = 1 << 20

// Listen returns a TCP listener whose connections use BBR where the kernel allows it. A loss-based
// connection carries less than one stream to a reader at 60 ms and 0.5% loss.
func Listen(address string) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	tcpListener := inner.(*net.TCPListener)
	socket, err := tcpListener.SyscallConn()
	if err == nil {
		_ = raiseReceiveBuffer(socket, initialReceiveBytes) // Without it, the window only opens later.
	}
	return listener{tcpListener}, nil
}

type listener struct{ *net.TCPListener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	socket, err := conn.SyscallConn()
	if err == nil {
		_ = SelectBBR(socket) // The transport warns of a failure.
	}
	return conn, nil
}
