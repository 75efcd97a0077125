package packetnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

// deviceQueueLength keeps the kernel from dropping packets while a forwarding goroutine is late.
const deviceQueueLength = 20_000

// Interface is one network device of a host.
type Interface struct {
	Name string
	// Addresses all belong to the interface. A socket that binds none uses Addresses.Addr().
	Addresses netip.Prefix
	// QueueCount is the number of goroutines that forward its packets. 0 means 1.
	QueueCount int
}

// HostConfig describes a host.
type HostConfig struct {
	// Interfaces each have a default route. The first is preferred.
	Interfaces []Interface
	// CongestionControl is the name of a TCP algorithm that the kernel has, such as "cubic".
	CongestionControl string
	// LocksCongestionControl makes the TCP_CONGESTION socket option fail on connected sockets.
	LocksCongestionControl bool
}

// Host is one network namespace.
type Host struct{ namespace *os.File }

// AddHost creates a host. Calls must not overlap.
func (n *Network) AddHost(config HostConfig) (*Host, error) {
	namespace, err := createNamespace()
	if err != nil {
		return nil, fmt.Errorf("create a network namespace, which needs Linux and root: %w", err)
	}
	n.files = append(n.files, namespace)
	host, script := &Host{namespace}, "link set lo up\n"
	congestionControl := config.CongestionControl
	if config.LocksCongestionControl {
		congestionControl = "lock " + congestionControl
	}
	for index, added := range config.Interfaces {
		err := runInNamespace(namespace, func() error { return n.addDevice(added) })
		if err != nil {
			return nil, fmt.Errorf("create the TUN device %q: %w", added.Name, err)
		}
		script += fmt.Sprintf(`link set %[1]s mtu %[2]d txqueuelen %[3]d up
address add %[4]s dev %[1]s
route replace local %[5]s dev %[1]s
route add default dev %[1]s metric %[6]d congctl %[7]s
`, added.Name, MTU, deviceQueueLength, added.Addresses.Addr(), added.Addresses.Masked(), index, congestionControl)
	}
	arguments := host.WrapCommand("ip", "-batch", "-")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("configure a host with congestion control %q: %w: %s", config.CongestionControl, err, output)
	}
	return host, nil
}

func (n *Network) addDevice(added Interface) error {
	created := device{addresses: added.Addresses}
	for range max(1, added.QueueCount) {
		queue, err := openDeviceQueue(added.Name, added.QueueCount > 1)
		if err != nil {
			return err
		}
		n.files, created.queues = append(n.files, queue), append(created.queues, queue)
		n.goroutines.Go(func() { n.forwardPackets(queue) })
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.devices = append(n.devices, created)
	return nil
}

// WrapCommand returns the command line that runs arguments on the host, without a further process.
func (h *Host) WrapCommand(arguments ...string) []string {
	return append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd()), "--"}, arguments...)
}

// Run calls openSockets on the host. It must not open them on other goroutines.
func (h *Host) Run(openSockets func() error) error { return runInNamespace(h.namespace, openSockets) }

// DialContext connects from the host to an IP address and port.
func (h *Host) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Run(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}
