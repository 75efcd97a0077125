package main

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsNameTheirRemedy(t *testing.T) {
	t.Setenv("BATON_CA_FILE", "")
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	for expected, arguments := range map[string][]string{
		"168h for 7 days": {"token", "--ttl", "7d"},
		"set --ca-file":   {"status", "news", "--token", "a", "--server", server.URL},
		"with https://":   {"status", "news", "--token", "a", "--server", strings.Replace(server.URL, "https", "http", 1)},
	} {
		root := newRootCommand()
		root.SetArgs(arguments)
		root.SetErr(new(bytes.Buffer))
		require.ErrorContains(t, addAdvice(root.ExecuteContext(t.Context())), expected)
	}
}
