// Command backend shows how a platform builds on Baton. It issues a stream key, receives events,
// transcodes each broadcast while it is live, and cuts a clip once it has ended.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/covey-live/baton/client"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8080", "`address` that receives webhooks")
	stream := flag.String("stream", "news", "`name` of the stream to issue a key for")
	outputDirectory := flag.String("output-directory", ".", "`directory` for previews and clips")
	flag.Parse()
	log.Fatal(runBackend(*address, *stream, *outputDirectory))
}

func runBackend(address, stream, outputDirectory string) error {
	verifier, err := standardwebhooks.NewWebhook(os.Getenv("BATON_WEBHOOK_SECRET"))
	if err != nil {
		return fmt.Errorf("BATON_WEBHOOK_SECRET: %w", err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	config := client.Config{Servers: strings.Split(os.Getenv("BATON_SERVER"), ","), Token: os.Getenv("BATON_TOKEN")}
	key, err := client.GetStreamKey(context.Background(), config, stream)
	if err != nil {
		return fmt.Errorf("issue the key of stream %q: %w", stream, err)
	}
	fmt.Println("key", key.Key)
	handler := &eventHandler{verifier: verifier, jobs: mediaJobs{config, outputDirectory}, latestByStream: map[string]eventOrder{}}
	return (&http.Server{Handler: handler, ReadTimeout: 10 * time.Second}).Serve(listener)
}
