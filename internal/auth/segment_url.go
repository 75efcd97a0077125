package auth

import (
	"encoding/base64"
	"net/url"
	"strconv"
	"time"

	"github.com/covey-live/baton/protocol"
)

// The purposes differ, so that removing the expiry from a URL does not yield a permanent one.
const (
	expiringSegmentPurpose  = "hls-segment-v2"
	permanentSegmentPurpose = "hls-segment"
)

// SignSegmentPath returns the query that gives access to one media segment until expiresAt. The zero time
// gives the format of earlier releases, which is valid as long as the signing key.
func (k *Keyring) SignSegmentPath(path string, expiresAt time.Time) (query string) {
	purpose := permanentSegmentPurpose
	if !expiresAt.IsZero() {
		seconds := strconv.FormatInt(expiresAt.Unix(), 10)
		purpose, path, query = expiringSegmentPurpose, seconds+"/"+path, "expires="+seconds+"&"
	}
	return query + "signature=" + base64.RawURLEncoding.EncodeToString(k.SignValue(purpose, []byte(path)))
}

// VerifySegmentPath returns the expiresAt that SignSegmentPath was given, unless that has passed.
func (k *Keyring) VerifySegmentPath(path string, query url.Values, now time.Time) (expiresAt time.Time, err error) {
	purpose, signed := permanentSegmentPurpose, path
	if query.Has("expires") {
		seconds, _ := strconv.ParseInt(query.Get("expires"), 10, 64) // A malformed number matches no signature.
		purpose, signed, expiresAt = expiringSegmentPurpose, strconv.FormatInt(seconds, 10)+"/"+path, time.Unix(seconds, 0)
	}
	signature, err := base64.RawURLEncoding.DecodeString(query.Get("signature"))
	if err != nil || !k.VerifyValue(purpose, []byte(signed), signature) {
		return time.Time{}, protocol.Errorf(protocol.CodeForbidden, "parameter signature is missing or not valid for segment %.220q", path)
	}
	if query.Has("expires") && !now.Before(expiresAt) {
		return time.Time{}, protocol.Errorf(protocol.CodeForbidden, "the segment's URL expired at %s: load the playlist again", expiresAt.UTC().Format(time.RFC3339))
	}
	return expiresAt, nil
}
