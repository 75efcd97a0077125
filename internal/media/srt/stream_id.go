package srt

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

var errPlayback = protocol.Errorf(protocol.CodeBadRequest, "the SRT stream ID has a mode other than publish; use HLS for playback")

// parseStreamID accepts these forms, also percent-encoded and with "live/" before NAME:
//
//	NAME?token=TOKEN
//	publish:NAME:TOKEN
//	publish:NAME:USER:TOKEN
//	#!::m=publish,r=NAME,s=TOKEN
//	#!::m=publish,r=NAME,token=TOKEN
//	#!::m=publish,r=NAME?token=TOKEN
//
// Blackmagic encoders send the stream key as u, and no r.
func parseStreamID(streamID string) (stream, token string, err error) {
	if decoded, err := url.PathUnescape(streamID); err == nil {
		streamID = decoded
	}
	resource := streamID
	switch mode, rest, _ := strings.Cut(streamID, ":"); {
	case mode == "#!":
		values := map[string]string{"m": "publish"}
		for pair := range strings.SplitSeq(strings.TrimPrefix(rest, ":"), ",") {
			key, value, _ := strings.Cut(pair, "=")
			values[key] = value
		}
		if values["m"] != "publish" {
			return "", "", errPlayback
		}
		resource, token = cmp.Or(values["r"], values["u"]), cmp.Or(values["token"], values["s"])
	case mode == "publish" && rest != "":
		resource, token, _ = strings.Cut(rest, ":")
		token = strings.TrimPrefix(token[strings.LastIndex(token, ":")+1:], "token=")
	case mode == "read" && rest != "":
		return "", "", errPlayback
	}
	path, queryToken := media.SplitToken(resource)
	return strings.TrimPrefix(path, "live/"), cmp.Or(queryToken, token), nil
}
