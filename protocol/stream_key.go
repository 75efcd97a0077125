package protocol

// StreamKey is the reply to POST /v1/streams/NAME/key and POST /v1/streams/NAME/key/reset.
type StreamKey struct {
	Stream string `json:"stream"`
	// Key takes the place of a publish token. It does not expire.
	Key string `json:"key"`
	// Generation starts at 1, and rises with each reset.
	Generation uint64 `json:"generation"`
}
