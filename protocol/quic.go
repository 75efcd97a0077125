package protocol

// ALPN is the application protocol of a QUIC connection for ingest. Its one bidirectional stream carries
// the frames of SubprotocolV2, each delimited as by AppendDelimitedFrame.
const ALPN = SubprotocolV2

// These frames exist only on QUIC.
const (
	typeOpen frameType = iota + 21
	typeOpened
)

// Open is an encoder's first frame, and replaces the upgrade request. Other frames may follow at once.
type Open struct {
	Stream string `json:"stream"`
	Token  string `json:"token"`
}

// Opened is a node's first frame, and replaces the upgrade response. A Refuse follows if Open was not valid.
type Opened struct {
	Region string `json:"region"`
}

func (*Open) getType() frameType   { return typeOpen }
func (*Opened) getType() frameType { return typeOpened }
