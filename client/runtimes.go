package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/ociimage"
)

const runtimesPath = "/v1/runtimes"

// RuntimeSource says what a runtime consists of. Without Image or CopyOf, that is this machine's interpreter and basic tools.
type RuntimeSource struct {
	// RuntimeSpec.Image may also be the path of an OCI layout, or of an archive of `docker save`.
	api.RuntimeSpec
	// Interpreter is the executable to use. The default is the one on PATH.
	Interpreter string
	// Progress, if set, receives a copy of the uploaded bytes.
	Progress io.Writer
}

// AddRuntime stores a runtime, and replaces any of that name. Functions keep the one that they were deployed with.
func (c *Client) AddRuntime(ctx context.Context, name string, source RuntimeSource) (runtime api.Runtime, err error) {
	if err := source.Validate(name); err != nil {
		return runtime, err
	}
	request := upload{method: http.MethodPut, path: runtimesPath + "/" + name, spec: &source.RuntimeSpec, progress: source.Progress}
	switch {
	case source.Interpreter != "" && source.Image+source.CopyOf != "":
		return runtime, errors.New("an interpreter of this machine cannot be added to an image or to a copy of a runtime")
	case source.Image != "":
		err = request.addImage(ctx, &source.Image, &source.Credentials, (*ociimage.Image).AddRuntimeTo)
	case source.CopyOf == "":
		var machine *bundle.Runtime
		machine, err = c.openMachineRuntime(ctx, name, source.Interpreter)
		request.part, request.write = api.PartBundle, machine.Write
	}
	if err != nil {
		return runtime, err
	}
	err = c.sendUpload(ctx, &runtime, func(string) (upload, error) { return request, nil })
	return runtime, err
}

func (c *Client) openMachineRuntime(ctx context.Context, name, interpreter string) (*bundle.Runtime, error) {
	if !canBundleMachine {
		return nil, errors.New("only a Linux x86-64 machine can add its own files as a runtime; name an image")
	}
	return bundle.OpenRuntime(ctx, bundle.Options{Runtime: api.GetRuntimeLanguage(name), Interpreter: interpreter, Cache: &c.bundles})
}

// AddMachineRuntime stores this machine's interpreter for a language under the name of its version, such as python3.13,
// and under that of the language.
func (c *Client) AddMachineRuntime(ctx context.Context, language string) error {
	machine, err := c.openMachineRuntime(ctx, language, "")
	if err != nil {
		return err
	}
	if _, err := c.AddRuntime(ctx, machine.VersionedName, RuntimeSource{}); err != nil || machine.VersionedName == language {
		return err
	}
	_, err = c.AddRuntime(ctx, language, RuntimeSource{RuntimeSpec: api.RuntimeSpec{CopyOf: machine.VersionedName}})
	return err
}

// ListRuntimes returns the cluster's runtimes by name.
func (c *Client) ListRuntimes(ctx context.Context) (runtimes []api.Runtime, err error) {
	err = c.callJSON(ctx, http.MethodGet, runtimesPath, nil, &runtimes)
	return runtimes, err
}

// RemoveRuntime affects only later deploys.
func (c *Client) RemoveRuntime(ctx context.Context, name string) error {
	if err := api.ValidateRuntimeName(name); err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodDelete, runtimesPath+"/"+name, nil, nil)
}

// findRuntime asks one gateway.
func (c *Client) findRuntime(ctx context.Context, endpoint, name string) (_ api.Runtime, isFound bool, _ error) {
	var runtimes []api.Runtime
	response, err := c.send(ctx, http.MethodGet, endpoint, runtimesPath, nil, nil)
	if err == nil {
		err = decodeResponse(response, &runtimes)
	}
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Status == http.StatusNotFound {
		err = fmt.Errorf("%s has no runtimes, so it runs an earlier release; upgrade the cluster, or deploy with its version of burst: %w", endpoint, err)
	}
	for _, runtime := range runtimes {
		if runtime.Name == name {
			return runtime, true, nil
		}
	}
	return api.Runtime{}, false, err
}
