package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// natsCluster is one nats-server process per site. All traffic between sites passes a delay proxy.
type natsCluster struct {
	servers []*exec.Cmd
	// clientAddresses[home][site] is the address at which a client in home reaches the server of site.
	clientAddresses [siteCount][siteCount]string
	proxies         proxyGroup
	cancel          context.CancelCauseFunc
	ports           reservedPorts
	exitWatchers    sync.WaitGroup
	isKilled        [siteCount]atomic.Bool
}

// start does not wait for the servers to be ready. Call stop even if it fails. The exit of a server,
// except by killServer, cancels the returned context and is its cause.
func (c *natsCluster) start(ctx context.Context, executable, directory, syncInterval string) (context.Context, error) {
	ctx, c.cancel = context.WithCancelCause(ctx)
	return ctx, c.startServers(ctx, executable, directory, syncInterval)
}

func (c *natsCluster) startServers(ctx context.Context, executable, directory, syncInterval string) error {
	configurations, err := c.configureNetwork(ctx)
	if err != nil {
		return err
	}
	for site, name := range siteNames {
		storeDirectory := filepath.Join(directory, name)
		configuration := fmt.Appendf(nil, "server_name: %s\njetstream {store_dir: %q, sync_interval: %q}\n%s", name, storeDirectory, syncInterval, configurations[site])
		err := os.WriteFile(storeDirectory+".conf", configuration, 0o600)
		if err != nil {
			return err
		}
		server := exec.CommandContext(ctx, executable, "--config", storeDirectory+".conf")
		server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		serverLog, err := server.StderrPipe()
		if err != nil {
			return err
		}
		err = server.Start()
		if err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		c.servers = append(c.servers, server)
		c.exitWatchers.Go(func() { c.watchExit(site, serverLog) })
	}
	return nil
}

// watchExit detects the exit by the end of serverLog, because Wait would discard the CPU time.
func (c *natsCluster) watchExit(site int, serverLog io.Reader) {
	var lastLine string
	for lines := bufio.NewScanner(serverLog); lines.Scan(); {
		lastLine = lines.Text()
	}
	if !c.isKilled[site].Load() {
		c.cancel(fmt.Errorf("nats-server %s exited: %s", siteNames[site], lastLine))
	}
}

func (c *natsCluster) killServer(site int) {
	c.isKilled[site].Store(true)
	_ = c.servers[site].Process.Kill() // It fails only if the server has already exited.
}

// configureNetwork starts the proxies, and returns the network configuration of each server.
func (c *natsCluster) configureNetwork(ctx context.Context) ([]string, error) {
	// Servers advertise a listener that closes every connection, so gossiped routes cannot bypass the proxies.
	advertisedAddress, err := c.proxies.startListener(ctx, func(net.Conn) {})
	if err != nil {
		return nil, err
	}
	var addresses [2 * siteCount]string
	for index := range addresses {
		addresses[index], err = c.ports.reserveAddress()
		if err != nil {
			return nil, err
		}
	}
	clientAddresses, routeAddresses := addresses[:siteCount], addresses[siteCount:]
	var configurations []string
	for site := range siteCount {
		var routes []string
		for peer := range siteCount {
			roundTrip := time.Duration(roundTripMilliseconds[site][peer]) * time.Millisecond
			clientAddress, clientErr := c.proxies.startProxy(ctx, clientAddresses[peer], roundTrip)
			routeAddress, routeErr := c.proxies.startProxy(ctx, routeAddresses[peer], roundTrip)
			err := errors.Join(clientErr, routeErr)
			if err != nil {
				return nil, err
			}
			c.clientAddresses[site][peer] = clientAddress
			if peer != site {
				routes = append(routes, strconv.Quote("nats-route://"+routeAddress))
			}
		}
		configurations = append(configurations, fmt.Sprintf("listen: %q\ncluster {name: bench, listen: %q, advertise: %q, routes: [%s]}\n",
			clientAddresses[site], routeAddresses[site], advertisedAddress, strings.Join(routes, ", ")))
	}
	return configurations, nil
}

func (c *natsCluster) stop() {
	c.cancel(nil)
	c.exitWatchers.Wait()
	for _, server := range c.servers {
		_ = server.Wait() // It reports the SIGKILL of the cancellation.
	}
	c.proxies.Wait()
	c.ports.release()
}

// readCPUSeconds returns the user and system time of all servers. A killed server is included,
// because it remains a zombie process until stop.
func (c *natsCluster) readCPUSeconds() (float64, error) {
	const ticksPerSecond, userTimeIndex = 100, 11 // The index counts from the field after the command name.
	var totalTicks int
	for _, server := range c.servers {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", server.Process.Pid))
		if err != nil {
			return 0, err
		}
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		for _, field := range fields[userTimeIndex : userTimeIndex+2] {
			ticks, err := strconv.Atoi(string(field))
			if err != nil {
				return 0, err
			}
			totalTicks += ticks
		}
	}
	return float64(totalTicks) / ticksPerSecond, nil
}
