//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/webhook"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// webhookReceiver accepts the events that its secret signs.
type webhookReceiver struct {
	mutex  sync.Mutex
	secret string
	events []protocol.Event
}

func (r *webhookReceiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var event protocol.Event
	verifier, err := standardwebhooks.NewWebhook(r.secret)
	if err != nil || verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &event) != nil {
		w.WriteHeader(http.StatusUnauthorized)
	} else if !slices.Contains(r.events, event) {
		r.events = append(r.events, event)
	}
}

func (r *webhookReceiver) setSecret(secret string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.secret = secret
}

// waitForEvent returns the starts and ends, as "TYPE BROADCAST OFFSET", once last is among them. A busy
// machine may add interruptions.
func (r *webhookReceiver) waitForEvent(t *testing.T, last string) (descriptions []string) {
	t.Helper()
	waitUntil(t, "the receiver has "+last, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		descriptions = nil
		for _, event := range r.events {
			if event.Type == protocol.EventBroadcastStarted || event.Type == protocol.EventBroadcastEnded {
				descriptions = append(descriptions, fmt.Sprintf("%s %s %d", event.Type, event.Data.Broadcast, event.Data.Offset))
			}
		}
		return slices.Contains(descriptions, last)
	})
	return descriptions
}

func describeBroadcasts(t *testing.T, body []byte) (list protocol.BroadcastList, descriptions []string) {
	require.NoError(t, json.Unmarshal(body, &list))
	require.NotNil(t, list.Broadcasts, "%s", body)
	for _, broadcast := range list.Broadcasts {
		end, _ := json.Marshal(broadcast.EndOffset)
		descriptions = append(descriptions, fmt.Sprintf("%s %d-%s", broadcast.Stream, broadcast.StartOffset, end))
	}
	return list, descriptions
}

func (c testCluster) listBroadcasts(arguments ...string) []string {
	_, descriptions := describeBroadcasts(c.t, c.startClient(c.Nodes, append([]string{"list", "--json"}, arguments...)...).requireSuccess())
	return descriptions
}

func TestEventsWaitForTheReceiverAndASpoolOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	receiver := &webhookReceiver{}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	c := startCluster(t, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) {
			settings.Webhook.URL, settings.Broadcasts.Timeout = server.URL, 2*time.Second
		}
	})
	spoolDirectory := c.createSpool("news", "unsent")
	follower := c.startClient(c.Nodes, "read", "news", "--follow")
	follower.requireFailure(`incomplete: the broadcast of stream "news" timed out at offset 6`)
	require.Equal(t, "acked ", string(follower.stdout.getBytes()))
	code, body := c.sendRequest(c.Nodes[1], http.MethodGet, "/v1/streams/news/data?offset=6&follow=true")
	require.Equal(t, http.StatusConflict, code)
	require.Contains(t, string(body), `"conflict"`)
	c.startClient(c.Nodes, "read", "news", "--follow", "--offset", "6").requireFailure("incomplete")
	c.startClient(c.Nodes, "read", "news", "--end-time", "0s").requireFailure("incomplete")
	for _, node := range c.Nodes {
		require.NoError(t, node.Kill())
		c.startNode(node)
	}
	secret, err := c.ReadWebhookSecret()
	require.NoError(t, err)
	receiver.setSecret(secret)
	receiver.waitForEvent(t, "broadcast.ended news~0 6")

	nextSecret := webhook.GenerateSecret()
	for _, node := range c.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(node.Directory, config.WebhookSecretsFileName), []byte(secret+"\n"+nextSecret), 0o600))
		require.NoError(t, syscall.Kill(node.GetPID(), syscall.SIGHUP))
	}
	receiver.setSecret(nextSecret)
	c.startClient(c.Nodes, "publish", "news", "--spool-directory", spoolDirectory).requireSuccess()
	require.Equal(t, []string{"broadcast.started news~0 0", "broadcast.ended news~0 6", "broadcast.started news~6 6", "broadcast.ended news~6 12"},
		receiver.waitForEvent(t, "broadcast.ended news~6 12"))
	require.Equal(t, "acked unsent", string(c.readStream(c.Nodes, "news")))
	require.Equal(t, []string{"news 0-6", "news 6-12"}, c.listBroadcasts())
}

func TestBroadcastsAreFilteredAndPaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, stream := range []string{"news-1", "sport", "news-1", "news-2"} {
		c.publishBytes(c.Nodes, stream, []byte("video"))
	}
	all := []string{"news-1 0-5", "sport 0-5", "news-1 5-10", "news-2 0-5"}
	require.NoError(t, c.Nodes[4].Kill())
	getPage := func(query string) (protocol.BroadcastList, []string) {
		_, body := c.sendRequest(c.Nodes[1], http.MethodGet, "/v1/broadcasts?"+query)
		return describeBroadcasts(t, body)
	}
	page, descriptions := getPage("limit=3")
	require.Equal(t, all[:3], descriptions)
	formatTime := func(value time.Time) string { return value.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano) }
	for query, expected := range map[string][]string{
		"stream=&from=&to=":       all,
		"after=" + page.NextAfter: all[3:],
		"stream=news-1":           {all[0], all[2]},
		"search=WS-":              {all[0], all[2], all[3]},
		"search=s-2&limit=1":      all[3:],
		"stream=unknown":          nil,
		"to=0001-01-01T00:00:00Z": nil,
		"from=" + formatTime(*page.Broadcasts[1].EndedAt): all[1:],
		"to=" + formatTime(page.Broadcasts[1].StartedAt):  all[:1],
	} {
		_, descriptions := getPage(query)
		require.Equal(t, expected, descriptions, query)
	}
	for _, query := range []string{"from=yesterday", "after=x", "stream=*", "from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z"} {
		code, _ := c.sendRequest(c.Nodes[1], http.MethodGet, "/v1/broadcasts?"+query)
		require.Equal(t, http.StatusBadRequest, code, query)
	}

	issueToken := func(action auth.Action, streams ...string) string {
		token, err := c.Keyring.IssueToken(streams, []auth.Action{action}, time.Now().Add(time.Hour))
		require.NoError(t, err)
		return "--token=" + token
	}
	require.Equal(t, []string{all[0], all[2], all[3]}, c.listBroadcasts(issueToken(auth.ActionRead, "news-*")))
	require.Equal(t, []string{all[1], all[3]}, c.listBroadcasts(issueToken(auth.ActionRead, "sport", "news-2"), "--from=1h"))
	require.Equal(t, all[1:2], c.listBroadcasts(issueToken(auth.ActionRead, "sport")))
	c.startClient(c.Nodes, "list", "news-1", issueToken(auth.ActionRead, "sport")).requireFailure("forbidden")
	c.startClient(c.Nodes, "list", issueToken(auth.ActionPublish, "*")).requireFailure("forbidden")
	c.startClient(c.Nodes, "delete", "news-1").requireSuccess()
	require.Regexp(t, `^ID .*\nsport~0 +sport .* 5 B +0 +5\nnews-2~0 .*\n$`, string(c.startClient(c.Nodes, "list").requireSuccess()))
}
