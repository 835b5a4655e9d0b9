package checkout

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const redisStartTimeout = 30 * time.Second

// processSet holds the servers that the benchmark has started, by their role in the report.
type processSet map[string][]*exec.Cmd

func (s processSet) startProcess(role string, command *exec.Cmd) error {
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", role, err)
	}
	s[role] = append(s[role], command)
	return nil
}

func (s processSet) killProcesses() {
	for _, commands := range s {
		for _, command := range commands {
			_ = command.Process.Kill()
			_ = command.Wait() // reports the signal
		}
	}
}

// startRedis returns the port of a new server without persistence, once that accepts connections.
func (s processSet) startRedis(ctx context.Context) (port string, err error) {
	listener, err := listenOnLoopback()
	if err != nil {
		return "", err
	}
	address := listener.Addr().String()
	_, port, _ = net.SplitHostPort(address)
	listener.Close()
	if err := s.startProcess(roleRedis, exec.Command("redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--tcp-backlog", "4096")); err != nil {
		return "", err
	}
	connection, err := backoff.Retry(ctx, func() (net.Conn, error) { return net.Dial("tcp", address) },
		backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(redisStartTimeout))
	if err != nil {
		return "", fmt.Errorf("connect to redis-server: %w", err)
	}
	return port, connection.Close()
}

// readSeatHolders returns the ID of the order that holds each seat.
func readSeatHolders(ctx context.Context, redisPort string) (map[int]string, error) {
	output, err := exec.CommandContext(ctx, "redis-cli", "-e", "--raw", "-p", redisPort, "HGETALL", "holders").Output()
	if err != nil {
		return nil, fmt.Errorf("read the seats with redis-cli: %w", err)
	}
	holders := map[int]string{}
	for fields := strings.Fields(string(output)); len(fields) >= 2; fields = fields[2:] {
		seat, err := strconv.Atoi(fields[0])
		if err != nil {
			return nil, fmt.Errorf("read the seats with redis-cli: %w", err)
		}
		holders[seat] = fields[1]
	}
	return holders, nil
}
