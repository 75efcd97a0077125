package tcpsocket

import (
	"cmp"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// optionMinRetransmissionTimeout is TCP_RTO_MIN_US.
	optionMinRetransmissionTimeout = 45
	// initialWindowPackets is the congestion window of a new or idle connection.
	initialWindowPackets = 10
)

// SelectBBR selects a congestion control that does not take random loss for congestion. It fails
// if the kernel lacks BBR or does not allow it.
func SelectBBR(socket syscall.RawConn) error {
	return runSystemCall(socket, "setsockopt TCP_CONGESTION=bbr", func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// raiseReceiveBuffer enlarges the buffer and the initial window of a listener's connections. Linux makes room for
// a low-water mark, and unlike SO_RCVBUF that keeps automatic tuning, and is not limited by net.core.rmem_max.
func raiseReceiveBuffer(socket syscall.RawConn, byteCount int) error {
	return runSystemCall(socket, "setsockopt SO_RCVLOWAT", func(descriptor int) error {
		return cmp.Or(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
}

// SetUserTimeout makes the connection fail once written data stays unacknowledged for timeout.
func SetUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	return setOption(socket, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// ShortenRetransmissionTimeout makes a connection with few packets in flight retransmit without
// exponential backoff. From Linux 6.15, it also waits margin beyond the round trip, not 200 ms.
func ShortenRetransmissionTimeout(socket syscall.RawConn, margin time.Duration) error {
	return cmp.Or(setOption(socket, unix.TCP_THIN_LINEAR_TIMEOUTS, 1), setOption(socket, optionMinRetransmissionTimeout, int(margin.Microseconds())))
}

// LimitUnsentBytes makes writes block above maxBytes of unsent data, and continue below half of that.
// Otherwise they continue only once a third of the send buffer, which grows to megabytes, is free.
func LimitUnsentBytes(socket syscall.RawConn, maxBytes int) error {
	return setOption(socket, unix.TCP_NOTSENT_LOWAT, maxBytes)
}

// GetSendState makes one system call. usesBBR says that SelectBBR has succeeded.
func GetSendState(socket syscall.RawConn, usesBBR bool) (state SendState, err error) {
	err = runSystemCall(socket, "getsockopt TCP_INFO", func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			state = convertInfo(info, usesBBR)
		}
		return err
	})
	return state, err
}

func convertInfo(info *unix.TCPInfo, usesBBR bool) SendState {
	packetBytes, windowPackets := int(info.Snd_mss), int(info.Snd_cwnd)
	if !usesBBR && info.Unacked == 0 && info.Last_data_sent >= info.Rto/1000 { // The next write may restart slow start, except with BBR.
		windowPackets = min(windowPackets, initialWindowPackets)
	}
	inFlightPackets := int(info.Unacked+info.Retrans) - int(info.Sacked+info.Lost)
	freeBytes := min((windowPackets-inFlightPackets)*packetBytes, int(info.Snd_wnd)-int(info.Unacked)*packetBytes)
	if info.Unacked == 0 { // TCP probes a closed receive window only while it has data.
		freeBytes = max(freeBytes, packetBytes)
	}
	return SendState{
		PacketBytes:          packetBytes,
		WindowBytes:          windowPackets * packetBytes,
		FreeWindowBytes:      max(0, freeBytes-int(info.Notsent_bytes)),
		UnsentBytes:          int(info.Notsent_bytes),
		UnackedBytes:         int(info.Unacked-min(info.Sacked, info.Unacked)) * packetBytes,
		IsReceiverFull:       info.Snd_wnd < info.Snd_mss,
		TimeoutCount:         int(info.Retransmits),
		PacingRate:           float64(info.Pacing_rate),
		RoundTrip:            time.Duration(info.Rtt) * time.Microsecond,
		MinRoundTrip:         time.Duration(info.Min_rtt) * time.Microsecond,
		AckedBytes:           int64(info.Bytes_acked),
		SentPackets:          info.Data_segs_out,
		RetransmittedPackets: info.Total_retrans,
	}
}

func setOption(socket syscall.RawConn, option, value int) error {
	return runSystemCall(socket, "setsockopt", func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value)
	})
}

func runSystemCall(socket syscall.RawConn, name string, call func(descriptor int) error) error {
	var callErr error
	err := socket.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) })
	return cmp.Or(err, os.NewSyscallError(name, callErr))
}
