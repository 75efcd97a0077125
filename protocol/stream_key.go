package protocol

// StreamKey is the reply to POST /v1/streams/NAME/key and POST /v1/streams/NAME/key/reset.
type StreamKey struct {
	Stream string `json:"stream"`
	// Key takes the place of a publish token. It does not expire.
	Key string `json:"key"`
	// Generation is positive, and rises with each reset or deletion, not always by 1.
	Generation uint64 `json:"generation"`
}
