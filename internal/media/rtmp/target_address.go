package rtmp

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
)

// TargetAddress is a URL to publish to.
type TargetAddress struct {
	// Server is the URL without its path and query.
	Server                 *url.URL
	application, streamKey string
}

// ParseTargetAddress splits text as ffmpeg does, for which services write their URLs: as typed, and whether or not a slash is in
// the query. The application has one element, or two if a third follows and the second has no colon. The rest is the stream key.
func ParseTargetAddress(text string) (address TargetAddress, err error) {
	_, rest, _ := strings.Cut(text, "://")
	path := ""
	if index := strings.IndexAny(rest, "/?#"); index >= 0 {
		path = rest[index:]
	}
	address.Server, err = url.Parse(strings.TrimSuffix(text, path))
	address.application, address.streamKey, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if instance, streamKey, found := strings.Cut(address.streamKey, "/"); found && !strings.Contains(instance, ":") {
		address.application, address.streamKey = address.application+"/"+instance, streamKey
	}
	return address, err
}

// hideSecrets is needed because a server may repeat the key or a part of the query in its reply, decoded or not.
func (a TargetAddress) hideSecrets(text string) string {
	_, query, _ := strings.Cut(a.application, "?")
	secrets := strings.FieldsFunc(query+"?"+cmp.Or(a.streamKey, a.application), func(character rune) bool { return character == '?' || character == '&' })
	for _, secret := range secrets {
		decoded, err := url.QueryUnescape(secret)
		if err == nil {
			secrets = append(secrets, decoded)
		}
	}
	slices.SortFunc(secrets, func(first, second string) int { return len(second) - len(first) })
	var replacements []string
	for _, secret := range secrets {
		replacements = append(replacements, secret, "KEY")
	}
	return strings.NewReplacer(replacements...).Replace(text)
}
