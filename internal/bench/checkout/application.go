package checkout

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
)

// The names of the packages. A function's name is namePrefix and that of its package.
const (
	shop, seats, payment, tickets, status = "shop", "seats", "payment", "tickets", "status"
	namePrefix                            = "checkout-"
)

// coresPerWorker sizes the floor's process pools, so that none limits the rate.
const coresPerWorker = 3

// application is the output of examples/checkout/build.sh, with the services that it uses in one trial.
type application struct {
	directory, python          string
	providerAddress, redisPort string
	connectsPerCall            bool
}

func openApplication(directory string) (application, error) {
	python, err := os.ReadFile(filepath.Join(directory, "python-path"))
	if err != nil {
		return application{}, fmt.Errorf("--application %q must be an output directory of examples/checkout/build.sh: %w", directory, err)
	}
	directory, err = filepath.Abs(directory)
	return application{directory: directory, python: strings.TrimSpace(string(python))}, err
}

// listVariables returns the environment of a package that runs in taskDirectory.
func (a application) listVariables(name, taskDirectory string) []string {
	authorities := filepath.Join(taskDirectory, "authorities.pem")
	return append(map[string][]string{
		shop:    {"NODE_ENV=production", "AWS_SDK_JS_NODE_VERSION_SUPPORT_WARNING_DISABLED=true"},
		seats:   {"REDIS_URL=redis://127.0.0.1:" + a.redisPort, "CONNECT_PER_CALL=" + strconv.FormatBool(a.connectsPerCall)},
		payment: {"PROVIDER_URL=https://" + a.providerAddress, "SSL_CERT_FILE=" + authorities, "SSL_CERT_DIR=/nonexistent"},
		tickets: {"AWS_ENDPOINT_URL_SESV2=https://" + a.providerAddress, "AWS_CA_BUNDLE=" + authorities},
	}[name], "AWS_ACCESS_KEY_ID=unused", "AWS_SECRET_ACCESS_KEY=unused", "AWS_EC2_METADATA_DISABLED=true")
}

// deployFunctions runs the cluster's own binary, because the deploying client supplies the language bootstraps.
// It returns the snapshot mode of each package.
func (a application) deployFunctions(ctx context.Context, options Options) (map[string]string, error) {
	flagsByPackage := map[string][]string{
		shop:    {"--runtime=nodejs", "--handler=index.handler", "--url=public", "--allow-invoke=" + namePrefix + seats, "--allow-invoke=" + namePrefix + payment},
		seats:   {"--runtime=python", "--handler=seats.handler", "--interpreter=" + a.python, "--allow-egress=127.0.0.1:" + a.redisPort},
		payment: {"--runtime=provided", "--allow-egress=" + a.providerAddress, "--allow-invoke=" + namePrefix + tickets},
		tickets: {"--runtime=python", "--handler=tickets.handler", "--interpreter=" + a.python, "--allow-egress=" + a.providerAddress},
		status:  {"--runtime=python", "--handler=app.handler", "--interpreter=" + a.python, "--url=public"},
	}
	for _, text := range options.DeployFlags {
		name, flag, _ := strings.Cut(text, ":")
		if flagsByPackage[name] == nil || flag == "" {
			return nil, fmt.Errorf("--deploy-flag %q must be PACKAGE:FLAG, where PACKAGE is shop, seats, payment, tickets or status", text)
		}
		flagsByPackage[name] = append(flagsByPackage[name], flag)
	}
	names := []string{shop, seats, payment, tickets}
	if options.Settings.BystanderRate > 0 {
		names = append(names, status)
	}
	versions := make([]api.Version, len(names))
	config := options.Cluster.ClientConfig()
	group, ctx := errgroup.WithContext(ctx)
	for index, name := range names {
		command := exec.CommandContext(ctx, options.Cluster.ListNodes()[0].Command[0], "deploy", namePrefix+name, filepath.Join(a.directory, name), "--json")
		for _, variable := range a.listVariables(name, "/var/task") {
			command.Args = append(command.Args, "--env="+variable)
		}
		command.Args = append(command.Args, flagsByPackage[name]...)
		command.Env = append(os.Environ(), "BURST_ENDPOINT="+strings.Join(config.Endpoints, ","), "BURST_TOKEN="+config.Token)
		var messages strings.Builder
		command.Stderr = &messages
		group.Go(func() error {
			output, err := command.Output()
			if err != nil {
				return fmt.Errorf("deploy %s: %w: %s%s", name, err, output, &messages)
			}
			return json.Unmarshal(output, &versions[index])
		})
	}
	err := group.Wait()
	modes := map[string]string{}
	for index, version := range versions {
		if version.SnapshotMode != "" {
			modes[names[index]] = version.SnapshotMode
		}
	}
	return modes, err
}

// startServers starts the floor, and returns the shop's URL. The workers of a package accept from one socket.
func (a application) startServers(processes processSet) (string, error) {
	sockets, ports := map[string]*os.File{}, map[string]string{}
	for _, name := range []string{shop, seats, payment, tickets} {
		listener, err := listenOnLoopback()
		if err != nil {
			return "", err
		}
		defer listener.Close()
		if sockets[name], err = listener.File(); err != nil {
			return "", err
		}
		defer sockets[name].Close()
		_, ports[name], _ = net.SplitHostPort(listener.Addr().String())
	}
	workerCount := (runtime.NumCPU() + coresPerWorker - 1) / coresPerWorker
	for _, server := range []struct {
		name        string
		workerCount int
		arguments   []string
	}{
		{shop, workerCount, []string{"node", "server.js"}},
		{seats, workerCount, []string{a.python, "-B", "../server.py", seats}},
		{payment, 1, []string{"./bootstrap", "server"}},
		{tickets, workerCount, []string{a.python, "-B", "../server.py", tickets}},
	} {
		for range server.workerCount {
			command := exec.Command(server.arguments[0], server.arguments[1:]...)
			command.Dir, command.ExtraFiles = filepath.Join(a.directory, server.name), []*os.File{sockets[server.name]}
			command.Env = slices.Concat(a.listVariables(server.name, command.Dir), []string{
				"PYTHONPATH=" + command.Dir, "AWS_REGION=us-east-1", "AWS_DEFAULT_REGION=us-east-1",
				"AWS_ENDPOINT_URL_LAMBDA=http://127.0.0.1:" + ports[tickets], "SEATS_PORT=" + ports[seats], "PAYMENT_PORT=" + ports[payment],
			})
			if err := processes.startProcess(server.name, command); err != nil {
				return "", err
			}
		}
	}
	return "http://127.0.0.1:" + ports[shop], nil
}
