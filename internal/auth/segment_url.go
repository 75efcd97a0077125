package auth

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A media file has two URLs. A playlist lists the viewer URL, whose query has SignViewer and SignListing, and which is
// valid as long as the viewer's token. It leads to the shared URL, whose query is SignSegmentPath, and which a CDN caches.
const (
	segmentPurpose = "hls-segment-v2"
	viewerPurpose  = "hls-viewer-v1"
	listingPurpose = "hls-listing-v1"

	// ViewerParameter distinguishes a viewer URL. Its value is a signature, and then each token ID with its length in one byte.
	ViewerParameter = "viewer"
)

// SignSegmentPath returns the query that gives anyone access to one media segment until expiresAt.
func (k *Keyring) SignSegmentPath(keyID, path string, expiresAt time.Time) (query string) {
	seconds := strconv.FormatInt(expiresAt.Unix(), 10)
	return "expires=" + seconds + "&signature=" + strictBase64.EncodeToString(k.signURL(keyID, segmentPurpose, seconds+"/"+path))
}

// VerifySegmentPath checks a query of SignSegmentPath at now, and returns its expiry.
func (k *Keyring) VerifySegmentPath(path string, query url.Values, now time.Time) (expiresAt time.Time, err error) {
	err = k.checkClock()
	if err != nil {
		return time.Time{}, err
	}
	seconds := parseURLInteger(query, "expires")
	err = k.verifyFileSignature(segmentPurpose, seconds, path, query)
	expiresAt = time.Unix(seconds, 0)
	if err == nil && !now.Before(expiresAt) {
		err = protocol.Errorf(protocol.CodeForbidden, "the segment's URL expired at %s: load the playlist again", expiresAt.UTC().Format(time.RFC3339))
	}
	return expiresAt, err
}

// SignListing returns the query that proves that a playlist has listed path with phase. It gives no access by itself.
func (k *Keyring) SignListing(keyID, path string, phase int) (query string) {
	number := strconv.Itoa(phase)
	return "phase=" + number + "&signature=" + strictBase64.EncodeToString(k.signURL(keyID, listingPurpose, number+"/"+path))
}

// VerifyListing checks a query of SignListing, and returns its phase.
func (k *Keyring) VerifyListing(path string, query url.Values) (phase int, err error) {
	number := parseURLInteger(query, "phase")
	return int(number), k.verifyFileSignature(listingPurpose, number, path, query)
}

// SignViewer returns the query that stands for the token of claims in the file URLs of stream, and nowhere else.
func (k *Keyring) SignViewer(claims Claims, stream string) (query string) {
	var ids []byte
	for _, id := range append(slices.Clip(claims.ParentIDs), claims.ID) {
		ids = append(append(ids, byte(len(id))), id...)
	}
	seconds := strconv.FormatInt(claims.ExpiresAt.Unix(), 10)
	signature := k.signURL(claims.KeyID, viewerPurpose, seconds+"/"+stream+"/"+string(ids))
	return "expires=" + seconds + "&" + ViewerParameter + "=" + strictBase64.EncodeToString(append(signature, ids...))
}

// VerifyViewer checks a query of SignViewer at now, as Authorize checks its token. It returns the ID of the signing key.
func (k *Keyring) VerifyViewer(stream string, query url.Values, now time.Time) (keyID string, err error) {
	err = k.CheckFreshness()
	if err != nil {
		return "", err
	}
	seconds := parseURLInteger(query, "expires")
	decoded, err := strictBase64.DecodeString(query.Get(ViewerParameter))
	signature, ids := decoded[:min(len(decoded), SignatureBytes)], decoded[min(len(decoded), SignatureBytes):]
	keyID, found := k.findURLSigner(viewerPurpose, strconv.FormatInt(seconds, 10)+"/"+stream+"/"+string(ids), signature)
	if err != nil || !found {
		return "", protocol.Errorf(protocol.CodeForbidden, "parameter %s is not valid for stream %q", ViewerParameter, stream)
	}
	claims := Claims{ExpiresAt: time.Unix(seconds, 0), KeyID: keyID}
	if !now.Before(claims.ExpiresAt) {
		return "", newViewerError(newExpiryError(claims.ExpiresAt))
	}
	for len(ids) > 0 {
		if claims.ID != "" {
			claims.ParentIDs = append(claims.ParentIDs, claims.ID)
		}
		end := min(1+int(ids[0]), len(ids))
		claims.ID, ids = string(ids[1:end]), ids[end:]
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	err = k.checkRevocation(claims)
	if err != nil {
		return "", newViewerError(err)
	}
	return keyID, nil
}

// newViewerError has the code of an expired shared URL, since the request has no token that the client could replace.
func newViewerError(cause error) error {
	return protocol.Errorf(protocol.CodeForbidden, "load the playlist again with a valid token: %v", cause)
}

// signURL uses the key of the viewer's token, so that the activation of another key changes no URL. If keyID was
// removed during the request, the signature is valid under no key.
func (k *Keyring) signURL(keyID, purpose, value string) (signature []byte) {
	keys := k.keys.Load()
	return computeSignature(cmp.Or(keys.Secrets[keyID], keys.BackendSecrets[keyID]), purpose, []byte(value))
}

// findURLSigner accepts a backend key, whose holder can also sign a token that reads the stream.
func (k *Keyring) findURLSigner(purpose, value string, signature []byte) (keyID string, found bool) {
	keys := k.keys.Load()
	keyID, found = findSigner(keys.Secrets, purpose, []byte(value), signature)
	if found {
		return keyID, true
	}
	return findSigner(keys.BackendSecrets, purpose, []byte(value), signature)
}

func (k *Keyring) verifyFileSignature(purpose string, number int64, path string, query url.Values) error {
	signature, err := strictBase64.DecodeString(query.Get("signature"))
	if _, found := k.findURLSigner(purpose, strconv.FormatInt(number, 10)+"/"+path, signature); err != nil || !found {
		return protocol.Errorf(protocol.CodeForbidden, "parameter signature is missing or not valid for segment %.220q", path)
	}
	return nil
}

// parseURLInteger needs no error, because a malformed number matches no signature.
func parseURLInteger(query url.Values, name string) int64 {
	number, _ := strconv.ParseInt(query.Get(name), 10, 64)
	return number
}
