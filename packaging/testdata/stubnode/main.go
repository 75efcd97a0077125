// Command stubnode replaces baton on a stub host. Its node starts only if the real executable accepts the
// configuration, and then replies to /readyz. The real executable runs every other command.
package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const realExecutable = "/opt/baton"

// release is set by the linker.
var release string

func main() {
	switch os.Args[1] {
	case "version":
		fmt.Println("baton version", release, "stub")
	case "node":
		runNode(os.Getenv("HOST_ADDRESS"))
	default:
		panic(syscall.Exec(realExecutable, os.Args, os.Environ()))
	}
}

func runNode(address string) {
	output, err := exec.Command(realExecutable, "config", "check").CombinedOutput()
	if err != nil {
		panic(string(output))
	}
	events, err := os.OpenFile("/shared/events", os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		panic(err)
	}
	listener, err := net.Listen("tcp", address+":7443")
	for ; err != nil; listener, err = net.Listen("tcp", address+":7443") {
		time.Sleep(10 * time.Millisecond) // The previous process is still exiting.
	}
	// The first reply is a failure, so that a playbook which does not wait never sees the node ready.
	for isStarting := true; ; {
		connection, err := listener.Accept()
		if err != nil {
			panic(err)
		}
		request := make([]byte, 1<<16)
		_, _ = connection.Read(request)
		reason, _ := os.ReadFile("/shared/not-ready-reason")
		switch {
		case !bytes.HasPrefix(request, []byte("GET /readyz ")):
		case bytes.Contains(request, []byte("Authorization")):
			fmt.Fprintf(connection, "HTTP/1.0 503\r\n\r\n%s", reason)
		case isStarting || len(reason) > 0:
			isStarting = false
			fmt.Fprint(connection, "HTTP/1.0 503\r\n\r\n")
		default:
			fmt.Fprintln(events, "ready", address)
			fmt.Fprint(connection, "HTTP/1.0 200\r\n\r\n")
		}
		connection.Close()
	}
}
