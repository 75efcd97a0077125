package srt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
)

// handshakeInterval is the time after which a caller repeats a handshake, as in libsrt.
const handshakeInterval = 250 * time.Millisecond

var errTargetPassphrase = errors.New("the SRT passphrases of the URL and the listener differ, or only one has a passphrase")

// openCaller returns a connection to address, whose inbox gets the replies until its socket is closed. closed is closed after that.
func openCaller(ctx context.Context, address string, config gosrt.Config) (c *connection, closed <-chan struct{}, err error) {
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, nil, err
	}
	network := "udp6"
	if remote.IP.To4() != nil {
		network, remote.IP = "udp4", remote.IP.To4()
	}
	opened, err := (&net.ListenConfig{Control: gosrt.DialControl(config)}).ListenPacket(ctx, network, ":0")
	if err != nil {
		return nil, nil, err
	}
	input := &socket{conn: opened.(*net.UDPConn), control: make([]byte, maxControlBytes)}
	c = newConnection(handshake{caller: input.newCaller(remote.AddrPort(), 0), localSocketID: rand.Uint32N(maxSocketID) + 1}, "")
	c.sourceControl, c.inbox = nil, make(chan datagram, maxReaderInboxPackets)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			received, source, err := input.readPacket()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil && source == c.address {
				select {
				case c.inbox <- datagram{received, time.Now()}:
				default:
				}
			}
		}
	}()
	return c, done, nil
}

// callListener sets the keys and the socketID of c, and its request to what a reader with the same settings would send.
func (c *connection) callListener(ctx context.Context, config gosrt.Config) error {
	ctx, cancel := context.WithTimeoutCause(ctx, config.ConnectionTimeout, fmt.Errorf("the listener has not replied within %v", config.ConnectionTimeout))
	defer cancel()
	const inductionVersion, datagramSocketType = 4, 2
	request := packet.CIFHandshake{
		IsRequest: true, Version: inductionVersion, ExtensionField: datagramSocketType, HandshakeType: packet.HSTYPE_INDUCTION, SRTSocketId: c.localSocketID,
		InitialPacketSequenceNumber: circular.New(rand.Uint32N(packet.MAX_SEQUENCENUMBER), packet.MAX_SEQUENCENUMBER), MaxTransmissionUnitSize: config.MSS, MaxFlowWindowSize: config.FC,
	}
	request.PeerIP.FromNetAddr(net.UDPAddrFromAddrPort(c.address))
	reply, err := c.exchangeHandshake(ctx, request)
	if err != nil {
		return err
	}
	if reply.Version != handshakeVersion || reply.ExtensionField != inductionMagic {
		return fmt.Errorf("the listener has SRT handshake version %d, expected %d (libsrt 1.3 or later)", reply.Version, handshakeVersion)
	}
	request.Version, request.ExtensionField, request.HandshakeType, request.SynCookie = handshakeVersion, 0, packet.HSTYPE_CONCLUSION, reply.SynCookie
	request.HasSID, request.StreamId = true, config.StreamId
	request.HasHS, request.SRTHS = true, &packet.CIFHandshakeExtension{
		SRTVersion:     gosrt.SRT_VERSION,
		SRTFlags:       packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: true, CRYPT: true, TLPKTDROP: true, PERIODICNAK: true, REXMITFLG: true},
		RecvTSBPDDelay: uint16(config.ReceiverLatency.Milliseconds()), SendTSBPDDelay: uint16(config.PeerLatency.Milliseconds()),
	}
	if config.Passphrase != "" {
		request.HasKM, request.SRTKM = true, new(packet.CIFKeyMaterialExtension)
		c.keys, err = generateKeys(request.SRTKM, config, reply.EncryptionField)
		if err != nil {
			return err
		}
	}
	reply, err = c.exchangeHandshake(ctx, request)
	if err != nil {
		return err
	}
	c.socketID = reply.SRTSocketId
	err = checkAcceptance(request, reply)
	if err != nil {
		c.sendShutdown()
		return err
	}
	c.request = reply
	c.request.InitialPacketSequenceNumber, c.request.MaxTransmissionUnitSize = request.InitialPacketSequenceNumber, min(config.MSS, reply.MaxTransmissionUnitSize)
	c.request.SRTHS.RecvTSBPDDelay = max(request.SRTHS.SendTSBPDDelay, reply.SRTHS.RecvTSBPDDelay)
	return nil
}

// generateKeys prefers the key length that the listener has advertised, in units of 8 bytes.
func generateKeys(material *packet.CIFKeyMaterialExtension, config gosrt.Config, advertisedLength uint16) (crypto.Crypto, error) {
	if advertisedLength >= 2 && advertisedLength <= 4 {
		config.PBKeylen = 8 * int(advertisedLength)
	}
	keys, err := crypto.New(config.PBKeylen)
	if err != nil {
		return nil, err
	}
	return keys, keys.MarshalKM(material, config.Passphrase, packet.EvenKeyEncrypted)
}

// checkAcceptance requires the reply to repeat the keys of the request.
func checkAcceptance(request, reply packet.CIFHandshake) error {
	hasKeys := reply.SRTKM != nil && reply.SRTKM.Error == 0
	switch {
	case reply.SRTHS == nil || reply.SRTHS.SRTFlags.STREAM:
		return errors.New("the listener is not in SRT's live mode")
	case hasKeys != request.HasKM || (hasKeys && !bytes.Equal(reply.SRTKM.Wrap, request.SRTKM.Wrap)):
		return errTargetPassphrase
	default:
		return nil
	}
}

// exchangeHandshake repeats request until a reply has its type, or rejects it.
func (c *connection) exchangeHandshake(ctx context.Context, request packet.CIFHandshake) (packet.CIFHandshake, error) {
	const keyLengthIndex = 5
	c.sendReply(&request)
	for ticks := time.Tick(handshakeInterval); ; {
		var reply packet.CIFHandshake
		select {
		case received := <-c.inbox:
			// libsrt advertises no key length unless it has that setting, which gosrt's parser takes for 16 bytes.
			if data := received.Data(); request.HasKM && len(data) > keyLengthIndex {
				data[keyLengthIndex] = byte(request.SRTKM.KLen / 8)
			}
			isValid := isHandshake(received) && received.UnmarshalCIF(&reply) == nil
			if isValid && reply.HandshakeType.IsRejection() {
				return reply, &gosrt.RejectionError{Reason: gosrt.RejectionReason(reply.HandshakeType)}
			}
			if isValid && reply.HandshakeType == request.HandshakeType {
				return reply, nil
			}
		case <-ticks:
			c.sendReply(&request)
		case <-ctx.Done():
			return reply, context.Cause(ctx)
		}
	}
}
