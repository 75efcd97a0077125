package client_test

import (
	"context"
	"io"
	"log"
	"os"
	"strings"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/mpegts"
)

// This program publishes the MPEG-TS on its standard input so that it plays as HLS. It succeeds
// once every byte is durable in two sites.
func ExamplePublisher() {
	config := client.Config{Servers: strings.Split(os.Getenv("BATON_SERVER"), ","), Token: os.Getenv("BATON_TOKEN")}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{
		OnResume: func(event client.ResumeEvent) { log.Printf("%s continues at offset %d", event.Node, event.Offset) },
	})
	if err != nil {
		log.Panic(err)
	}
	defer publisher.Close()
	writer := mpegts.NewWriter(publisher, mpegts.WriterOptions{})
	_, err = io.Copy(writer, os.Stdin)
	if err != nil {
		log.Panic(err)
	}
	err = writer.Close()
	if err != nil {
		log.Panic(err)
	}
	err = publisher.End(context.Background())
	if err != nil {
		log.Panic(err)
	}
}

// This program copies a live stream to its standard output until the stream is ended.
func ExampleReader() {
	config := client.Config{Servers: strings.Split(os.Getenv("BATON_SERVER"), ","), Token: os.Getenv("BATON_TOKEN")}
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true})
	if err != nil {
		log.Panic(err)
	}
	defer reader.Close()
	_, err = io.Copy(os.Stdout, reader)
	if err != nil {
		log.Panic(err)
	}
}
