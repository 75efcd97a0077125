package load

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/media"
)

var uriPattern = regexp.MustCompile(`URI="([^"]+)"`)

// playlist is a Low-Latency HLS playlist. Its segments have the numbers from firstNumber on.
type playlist struct {
	firstNumber int
	segments    []listedSegment
	isEnded     bool
}

// listedSegment has no uri until it is complete.
type listedSegment struct {
	initURI, uri string
	partURIs     []string
	isGap        bool
}

func parsePlaylist(text string) (p playlist) {
	var open listedSegment
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		tag, value, _ := strings.Cut(line, ":")
		switch match := uriPattern.FindStringSubmatch(value); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			p.firstNumber, _ = strconv.Atoi(value) // A wrong number shows as a wrong file.
		case tag == "#EXT-X-MAP" && match != nil:
			open.initURI = match[1]
		case tag == "#EXT-X-PART" && match != nil:
			open.partURIs = append(open.partURIs, match[1])
		case tag == "#EXT-X-GAP":
			open.isGap = true
		case tag == "#EXT-X-ENDLIST":
			p.isEnded = true
		case line != "" && line[0] != '#':
			open.uri = line
			p.segments, open = append(p.segments, open), listedSegment{initURI: open.initURI}
		}
	}
	p.segments = append(p.segments, open)
	return p
}

// player loads consecutive parts, through a load balancer that sometimes changes the node.
type player struct {
	*actor
	client *http.Client
	node   *cluster.Node
	output *history.Output
	// segmentNumber and partIndex name the next part.
	segmentNumber, partIndex int
	initURI                  string
	initData                 []byte
	comparisons              sync.WaitGroup
}

// playHLS returns at the end, at the first failed request, or if the next part is no longer listed.
func (a *actor) playHLS(ctx context.Context, node *cluster.Node, output *history.Output) {
	p := &player{actor: a, client: a.Cluster.NewPlayerClient(), node: node, output: output}
	defer p.client.CloseIdleConnections()
	defer p.comparisons.Wait()
	for query := ""; ; query = fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", p.segmentNumber, p.partIndex) {
		text, isLoaded := p.loadFile(ctx, p.node, output, "live.m3u8"+query)
		if !isLoaded {
			return
		}
		listed := parsePlaylist(string(text))
		if query == "" {
			p.segmentNumber = listed.firstNumber + len(listed.segments) - 1
		}
		if !p.loadListedParts(ctx, listed) {
			return
		}
		if listed.isEnded {
			output.IsComplete = true
			return
		}
		if a.drawChance(15) {
			p.node = a.pickNode()
			if !slices.Contains(output.Nodes, p.node.Name) {
				output.Nodes = append(output.Nodes, p.node.Name)
			}
		}
	}
}

func (p *player) loadListedParts(ctx context.Context, listed playlist) (canContinue bool) {
	if p.segmentNumber < listed.firstNumber {
		return false
	}
	for _, segment := range listed.segments[min(p.segmentNumber-listed.firstNumber, len(listed.segments)):] {
		hasOnlyWholeFile := segment.uri != "" && !segment.isGap && len(segment.partURIs) == 0
		if hasOnlyWholeFile && (p.partIndex > 0 || !p.loadFragments(ctx, segment.initURI, segment.uri, fmt.Sprint("segment ", p.segmentNumber))) {
			return false
		}
		for ; p.partIndex < len(segment.partURIs); p.partIndex++ {
			if !p.loadFragments(ctx, segment.initURI, segment.partURIs[p.partIndex], fmt.Sprintf("segment %d part %d", p.segmentNumber, p.partIndex)) {
				return false
			}
		}
		if segment.uri != "" {
			p.segmentNumber, p.partIndex = p.segmentNumber+1, 0
		}
	}
	return true
}

// loadFragments records the file under name, and sometimes requests its URL from another node too.
func (p *player) loadFragments(ctx context.Context, initURI, uri, name string) (isLoaded bool) {
	if initURI != p.initURI {
		p.initURI = initURI
		p.initData, isLoaded = p.loadFile(ctx, p.node, p.output, initURI)
		if !isLoaded {
			return false
		}
	}
	data, isLoaded := p.loadFile(ctx, p.node, p.output, uri)
	if !isLoaded {
		return false
	}
	frames, err := media.ParseFragments(p.initData, data)
	recordFormatError(p.output, err)
	p.addFrames(p.output, frames...)
	p.recordFile(name, p.node, data)
	if p.drawChance(10) {
		other := p.pickNode()
		p.comparisons.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			data, isLoaded := p.loadFile(ctx, other, &history.Output{}, uri)
			if isLoaded {
				p.recordFile(name, other, data)
			}
		})
	}
	return true
}

func (p *player) loadFile(ctx context.Context, node *cluster.Node, output *history.Output, uri string) (data []byte, isLoaded bool) {
	response := p.openOutput(ctx, p.client, node, output, "/hls/"+uri)
	if response == nil {
		return nil, false
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return data, err == nil
}
