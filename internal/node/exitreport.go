package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/link"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

// Nothing that the network shows tells a dead host from one behind a firewall. A host therefore keeps a child
// process, the exit reporter, whose standard input is a pipe from the host. The kernel closes it when the host
// exits, together with the pipe that ends the sandboxes, and the reporter then tells the catalog.
const (
	// ReportExitCommand is the subcommand that calls ReportExit with its standard input.
	ReportExitCommand = "report-exit"

	// exitReportTimeout is about the time after which the lease has expired anyway.
	exitReportTimeout    = 3 * time.Second
	reporterRestartDelay = time.Second
)

// runExitReporter keeps an exit reporter running, and leaves it running when ctx ends.
func (n *node) runExitReporter(ctx context.Context) error {
	go func() {
		for ; ctx.Err() == nil; time.Sleep(reporterRestartDelay) {
			n.logger.Warn("the exit reporter has failed; starting it again", "error", n.runReporterProcess())
		}
	}()
	return nil
}

func (n *node) runReporterProcess() error {
	command := &exec.Cmd{
		Path: "/proc/self/exe",
		Args: []string{
			"burst", ReportExitCommand, "--roles=" + api.RoleHost, "--instance-id=" + n.config.InstanceID,
			"--stores=" + strings.Join(n.config.Stores, ","), "--cert-dir=" + n.config.CertificateDirectory,
		},
		Env: append(os.Environ(), "GOMAXPROCS=1"), Stderr: os.Stderr,
		// A signal to the host's process group must not reach the reporter.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	// command keeps the pipe open until the reporter has exited.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	return command.Run()
}

// ReportExit waits for the end of input. It then tells the catalog that the node with config.InstanceID has
// exited, so that its invocations run again at once. It does nothing for a node without the host role.
func ReportExit(ctx context.Context, config Config, input io.Reader) error {
	if !config.HasRole(api.RoleHost) {
		return nil
	}
	// The report competes with the teardown of every sandbox. At a normal priority it is only slower.
	_ = setNice(config.Nice)
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	stores, storesErr := config.ParseStores()
	credentials, credentialsErr := pki.LoadCredentials(config.CertificateDirectory)
	if err := errors.Join(storesErr, credentialsErr); err != nil {
		return err
	}
	endpoint, err := transport.Listen(transport.Config{Name: config.Name, ListenAddress: "127.0.0.1:0", Credentials: credentials, Link: link.New(0, nil)})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	routes, err := router.New(router.Config{Endpoint: endpoint, Seeds: listAddresses(stores), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, exitReportTimeout)
	defer cancel()
	go routes.Run(ctx) //nolint:errcheck // it ends only with ctx
	if err := membership.ReportExit(ctx, routes, config.InstanceID); err != nil {
		return fmt.Errorf("report the exit of instance %q; its epoch ends with its lease instead: %w", config.InstanceID, err)
	}
	return nil
}
