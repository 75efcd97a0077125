package srt

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	handshakeVersion = 5
	// inductionMagic tells a caller that the listener supports handshakeVersion.
	inductionMagic = 0x4a17
	// maxSocketID is below the bit that marks a group of sockets.
	maxSocketID = 1<<30 - 1
	// minLatency is the least time for which a caller keeps a packet. It may ask for more.
	minLatency = time.Second
	// minRecoveryTimeout applies to a caller that was told to keep every packet, and bounds the delay if it
	// does not. The send buffer of libsrt holds 14 s of a 6 Mbps stream.
	minRecoveryTimeout = 10 * time.Second
)

var errPassphrase = protocol.Errorf(protocol.CodeForbidden, "the SRT passphrases of the encoder and the listener differ, or only one has a passphrase")

// ValidatePassphrase accepts the lengths that SRT allows, and "" for no encryption.
func ValidatePassphrase(passphrase string) error {
	if length := len(passphrase); length > 0 && (length < gosrt.MIN_PASSPHRASE_SIZE || length > gosrt.MAX_PASSPHRASE_SIZE) {
		return fmt.Errorf("the SRT passphrase has %d bytes, expected %d to %d", length, gosrt.MIN_PASSPHRASE_SIZE, gosrt.MAX_PASSPHRASE_SIZE)
	}
	return nil
}

// handleHandshake answers an induction with a cookie. A conclusion with that cookie proves the
// caller's address, and starts a connection.
func (l *listener) handleHandshake(ctx context.Context, handler media.Handler, received packet.Packet, source netip.AddrPort) {
	var request packet.CIFHandshake
	err := received.UnmarshalCIF(&request)
	if err != nil {
		return
	}
	h := handshake{caller: l.socket.newCaller(source, request.SRTSocketId), request: request, localSocketID: l.deriveID(source, request.SRTSocketId)}
	key, cookie := connectionKey{source, h.localSocketID}, l.deriveID(source, 0)
	switch {
	case request.HandshakeType == packet.HSTYPE_INDUCTION:
		reply := h.newReply(packet.HSTYPE_INDUCTION)
		reply.ExtensionField, reply.SynCookie = inductionMagic, cookie
		h.sendReply(reply)
	case request.HandshakeType != packet.HSTYPE_CONCLUSION || request.SynCookie != cookie:
	case l.forwardPacket(key, received):
	case !l.startConnection(ctx, handler, key, newConnection(h, l.passphrase)):
		h.sendRejection(gosrt.REJX_DOWN)
	}
}

// deriveID returns a number from 1 to maxSocketID that others cannot predict.
func (l *listener) deriveID(source netip.AddrPort, callerSocketID uint32) uint32 {
	mac := hmac.New(sha256.New, l.secret)
	fmt.Fprintln(mac, source, callerSocketID)
	return binary.BigEndian.Uint32(mac.Sum(nil))%maxSocketID + 1
}

// handshake is a caller's request to connect.
type handshake struct {
	caller
	request       packet.CIFHandshake
	localSocketID uint32
	// isReader is set if the caller receives the media.
	isReader bool
}

// checkMode accepts only a single connection in live mode.
func (h *handshake) checkMode() (gosrt.RejectionReason, error) {
	switch request := h.request; {
	case request.Version != handshakeVersion || request.SRTHS == nil:
		return gosrt.REJ_VERSION, protocol.Errorf(protocol.CodeBadRequest, "SRT handshake version %d is not supported, expected %d with the HSREQ extension (libsrt 1.3 or later)", request.Version, handshakeVersion)
	case request.SRTHS.SRTFlags.STREAM || (request.HasCongestionCtl && request.CongestionCtl != "live"):
		return gosrt.REJ_CONGESTION, protocol.Errorf(protocol.CodeBadRequest, "SRT file mode is not supported, expected transtype=live")
	case request.HasGroup:
		return gosrt.REJ_GROUP, protocol.Errorf(protocol.CodeBadRequest, "SRT bonding is not supported, expected a single connection")
	default:
		return 0, nil
	}
}

func (h *handshake) getLatency() time.Duration {
	return max(minLatency, time.Duration(h.request.SRTHS.SendTSBPDDelay)*time.Millisecond)
}

// mayDropPackets recognizes gosrt, which refuses a listener without TLPKTDROP and PERIODICNAK. It always reports the version of
// libsrt 1.4.1. That release always announces PACKET_FILTER, and gosrt only if it is configured for FEC, which is not supported.
func (h *handshake) mayDropPackets() bool {
	const gosrtVersion = 0x010401
	return h.request.SRTHS.SRTVersion == gosrtVersion && !h.request.SRTHS.SRTFlags.PACKET_FILTER
}

// getRecoveryTimeout returns how long later packets wait for a missing one, after the last recovery of an earlier one.
func (h *handshake) getRecoveryTimeout() time.Duration {
	if h.mayDropPackets() {
		return h.getLatency()
	}
	return max(h.getLatency(), minRecoveryTimeout)
}

// unwrapKeys returns nil keys if neither side has a passphrase.
func (h *handshake) unwrapKeys(passphrase string) (crypto.Crypto, error) {
	material := h.request.SRTKM
	if material == nil && passphrase == "" {
		return nil, nil
	}
	if material == nil || passphrase == "" {
		return nil, errPassphrase
	}
	keys, err := crypto.New(int(material.KLen))
	isRejected := err != nil || keys.UnmarshalKM(material, passphrase) != nil
	if isRejected {
		return nil, errPassphrase
	}
	return keys, nil
}

func (h *handshake) sendAcceptance() {
	reply := h.newReply(packet.HSTYPE_CONCLUSION)
	reply.SRTSocketId = h.localSocketID
	reply.HasKM, reply.SRTKM = h.request.SRTKM != nil, h.request.SRTKM
	// With TLPKTDROP a caller discards packets older than the latency, even unsent ones, so a stall or
	// backpressure loses video. With PERIODICNAK it resends only reported gaps, and so never its last packets.
	mayDropPackets := h.mayDropPackets() || h.isReader
	reply.HasHS, reply.SRTHS = true, &packet.CIFHandshakeExtension{
		SRTVersion:     gosrt.SRT_VERSION,
		SRTFlags:       packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: true, CRYPT: true, TLPKTDROP: mayDropPackets, PERIODICNAK: mayDropPackets, REXMITFLG: true},
		RecvTSBPDDelay: uint16(h.getLatency().Milliseconds()),
		SendTSBPDDelay: h.request.SRTHS.RecvTSBPDDelay,
	}
	h.sendReply(reply)
}

func (h *handshake) sendRejection(reason gosrt.RejectionReason) {
	h.sendReply(h.newReply(packet.HandshakeType(reason)))
}

func (h *handshake) newReply(replyType packet.HandshakeType) *packet.CIFHandshake {
	reply := &packet.CIFHandshake{
		Version:                     handshakeVersion,
		HandshakeType:               replyType,
		SRTSocketId:                 h.request.SRTSocketId,
		InitialPacketSequenceNumber: h.request.InitialPacketSequenceNumber,
		MaxTransmissionUnitSize:     min(h.request.MaxTransmissionUnitSize, gosrt.MAX_MSS_SIZE),
		MaxFlowWindowSize:           maxBufferedPackets,
	}
	reply.PeerIP.FromNetAddr(net.UDPAddrFromAddrPort(h.address))
	return reply
}

func (h *handshake) sendReply(reply *packet.CIFHandshake) {
	h.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_HANDSHAKE}, reply)
}
