package srt

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

var errMode = protocol.Errorf(protocol.CodeBadRequest, "the SRT stream ID has a mode other than publish or request")

// parseStreamID accepts these forms, also percent-encoded and with "live/" before NAME:
//
//	NAME?token=TOKEN
//	publish:NAME:TOKEN
//	publish:NAME:USER:TOKEN
//	#!::m=publish,r=NAME,s=TOKEN
//	#!::m=publish,r=NAME,token=TOKEN
//	#!::m=publish,r=NAME?token=TOKEN
//
// A reader has "read:" or "m=request" in place of "publish". Blackmagic encoders send the stream key as u, and no r.
func parseStreamID(streamID string) (stream, token string, isRead bool, err error) {
	decoded, err := url.PathUnescape(streamID)
	if err == nil {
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
		isRead = values["m"] == "request"
		if values["m"] != "publish" && !isRead {
			return "", "", false, errMode
		}
		resource, token = cmp.Or(values["r"], values["u"]), cmp.Or(values["token"], values["s"])
	case (mode == "publish" || mode == "read") && rest != "":
		isRead = mode == "read"
		resource, token, _ = strings.Cut(rest, ":")
		token = strings.TrimPrefix(token[strings.LastIndex(token, ":")+1:], "token=")
	}
	path, queryToken := media.SplitToken(resource)
	return strings.TrimPrefix(path, "live/"), cmp.Or(queryToken, token), isRead, nil
}
