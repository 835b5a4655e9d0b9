package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

// deployWithClusterBinary runs `burst deploy` of the executable that the cluster runs now, because a cluster of an
// earlier release cannot build the packages of a later command line. It passes the settings that workload.Deployer sets.
func (s *runState) deployWithClusterBinary(ctx context.Context, deployment client.Deployment) (version api.Version, err error) {
	description, err := s.options.Cluster.Describe()
	if err != nil {
		return version, err
	}
	arguments := []string{
		"deploy", deployment.Function, deployment.Path, "--json", "--runtime=" + deployment.Runtime, "--handler=" + deployment.Handler,
		fmt.Sprint("--memory=", deployment.MemoryMB), fmt.Sprintf("--timeout=%dms", deployment.TimeoutMs),
		fmt.Sprint("--max-concurrency=", deployment.MaxConcurrency), fmt.Sprint("--no-preseed=", deployment.NoPreseed), fmt.Sprint("--no-reuse=", deployment.NoReuse),
	}
	for name, value := range deployment.Env {
		arguments = append(arguments, "--env="+name+"="+value)
	}
	for _, address := range deployment.AllowEgress {
		arguments = append(arguments, "--allow-egress="+address)
	}
	for index, event := range deployment.WarmupEvents {
		path := filepath.Join(filepath.Dir(deployment.Path), fmt.Sprintf("warmup-event-%d.json", index))
		if err := os.WriteFile(path, event, 0o600); err != nil {
			return version, err
		}
		arguments = append(arguments, "--warmup-event="+path)
	}
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, description.Nodes[0].Command[0], arguments...)
	command.Stderr = &errorOutput
	command.Env = append(os.Environ(), "BURST_ENDPOINT="+strings.Join(s.options.ClientConfig.Endpoints, ","), "BURST_TOKEN="+s.options.ClientConfig.Token)
	output, err := command.Output()
	if err != nil {
		return version, fmt.Errorf("%s deploy: %w: %s", command.Path, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return version, json.Unmarshal(output, &version)
}
