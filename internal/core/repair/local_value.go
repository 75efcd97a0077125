package repair

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/env"
)

// loadLocalValue returns a value that only this node stores, or the zero value if it is unreadable.
// The loss of such a value only repeats work.
func loadLocalValue[T any](store env.RegisterStore, key string) T {
	var value, zero T
	data, err := store.Get(key)
	isUnreadable := err != nil || cbor.Unmarshal(data, &value) != nil
	if isUnreadable {
		return zero
	}
	return value
}

// saveLocalValue calls done once the write is synced or has failed.
func saveLocalValue(store env.RegisterStore, key string, value any, done func()) {
	store.Write([]env.KeyValue{{Key: key, Value: encodeValue(key, value)}}, func(error) { done() })
}

func encodeValue(name string, value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %s: %v", name, err))
	}
	return data
}
