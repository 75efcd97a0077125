package auth

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"strconv"
	"time"

	"github.com/covey-live/baton/protocol"
)

// The purposes differ, so that removing the expiry from a URL does not yield a permanent one.
const (
	segmentPurpose = "hls-segment-v2"
	// Earlier releases issued URLs without an expiry, which are valid as long as their signing key.
	permanentSegmentPurpose = "hls-segment"
)

var permanentExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// SignSegmentPath returns the query that gives access to one media segment until expiresAt. keyID is that
// of the viewer's token, so that the activation of another key changes no URL. The active key signs if
// keyID is empty, or was removed during the request.
func (k *Keyring) SignSegmentPath(keyID, path string, expiresAt time.Time) (query string) {
	keys, seconds := k.keys.Load(), strconv.FormatInt(expiresAt.Unix(), 10)
	secret := cmp.Or(keys.Secrets[keyID], keys.BackendSecrets[keyID], keys.Secrets[keys.Active])
	return "expires=" + seconds + "&signature=" + base64.RawURLEncoding.EncodeToString(computeSignature(secret, segmentPurpose, []byte(seconds+"/"+path)))
}

// VerifySegmentPath returns the expiresAt that SignSegmentPath was given, which may have passed. It accepts
// a backend key, whose holder can also sign a token that reads the stream.
func (k *Keyring) VerifySegmentPath(path string, query url.Values) (expiresAt time.Time, err error) {
	err = k.checkClock()
	if err != nil { // The caller could not tell whether the URL has expired.
		return time.Time{}, err
	}
	seconds, _ := strconv.ParseInt(query.Get("expires"), 10, 64) // A malformed number matches no signature.
	signed, keys := []byte(strconv.FormatInt(seconds, 10)+"/"+path), k.keys.Load()
	signature, err := base64.RawURLEncoding.DecodeString(query.Get("signature"))
	if err == nil && !query.Has("expires") && k.VerifyValue(permanentSegmentPurpose, []byte(path), signature) {
		return permanentExpiry, nil
	}
	for _, secrets := range []map[string]string{keys.Secrets, keys.BackendSecrets} {
		if _, found := findSigner(secrets, segmentPurpose, signed, signature); found && err == nil {
			return time.Unix(seconds, 0), nil
		}
	}
	return time.Time{}, protocol.Errorf(protocol.CodeForbidden, "parameter signature is missing or not valid for segment %.220q", path)
}
