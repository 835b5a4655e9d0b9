package gateway

import (
	"context"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) listRuntimes(_ http.ResponseWriter, r *http.Request) (any, error) {
	list, err := g.catalog.ListRuntimes(r.Context(), &wire.Empty{})
	runtimes := []api.Runtime{}
	for _, runtime := range list.GetVersions() {
		runtimes = append(runtimes, describeRuntime(runtime))
	}
	return runtimes, err
}

func describeRuntime(runtime *wire.Version) api.Runtime {
	name, _ := wire.ParseRuntimeKey(runtime.Function)
	return api.Runtime{
		Name: name, Image: runtime.GetConfig().GetImage(), ID: hex.EncodeToString(runtime.Manifest), StoredBytes: runtime.StoredBytes,
		CreatedAt: time.UnixMilli(runtime.CreatedUnixMs).UTC(),
	}
}

// getRuntime returns a runtime whose chunks stay until every intent that is open now has ended.
func (g *Gateway) getRuntime(ctx context.Context, name string) (*wire.Version, error) {
	list, err := g.catalog.ListRuntimes(ctx, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, runtime := range list.Versions {
		if runtime.Function == wire.FormatRuntimeKey(name) {
			return runtime, nil
		}
		names = append(names, describeRuntime(runtime).Name)
	}
	return nil, problem.New(http.StatusBadRequest, "the cluster has no runtime %s, only [%s]; an administrator adds one with `burst runtime add %[1]s IMAGE`", name, strings.Join(names, ", "))
}

func (g *Gateway) addRuntime(w http.ResponseWriter, r *http.Request) (any, error) {
	var spec api.RuntimeSpec
	name := r.PathValue("runtime")
	return g.withUpload(w, r, &spec, func() error { return spec.Validate(name) }, func(upload upload) (any, error) {
		if hasFiles := upload.part != "" || spec.Image != ""; upload.part == api.PartPackage || hasFiles == (spec.CopyOf != "") {
			return nil, problem.New(http.StatusBadRequest, "a runtime needs either copy_of, or an image, the part %q or both", api.PartBundle)
		}
		runtime, built, err := g.commitVersion(r.Context(), wire.FormatRuntimeKey(name), upload.requestHash, func(ctx context.Context) (preparedVersion, error) {
			built, err := g.buildRuntime(ctx, name, spec, upload)
			return preparedVersion{built: built}, err
		})
		if err != nil {
			return nil, err
		}
		description := describeRuntime(runtime)
		description.NewBytes = &built.NewBytes
		return description, nil
	})
}

func (g *Gateway) buildRuntime(ctx context.Context, name string, spec api.RuntimeSpec, upload upload) (*wire.BuildResponse, error) {
	key := wire.FormatRuntimeKey(name)
	if spec.CopyOf != "" {
		original, err := g.getRuntime(ctx, spec.CopyOf)
		if err != nil {
			return nil, err
		}
		runtime := proto.CloneOf(original)
		runtime.Function, runtime.CreatedUnixMs = key, 0
		return &wire.BuildResponse{Version: runtime}, nil
	}
	endTurn, err := g.deploys.waitForTurn(ctx, key)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	source := &wire.BuildSource{IsRuntime: true}
	if upload.part == "" {
		source.Pull = g.newPull(spec.Credentials)
	}
	config := &wire.FunctionConfig{Runtime: api.GetRuntimeLanguage(name), Image: spec.Image, NoPreseed: true}
	return g.build(ctx, &wire.BuildSpec{Function: key, Config: config}, source, upload.spool)
}

func (g *Gateway) removeRuntime(_ http.ResponseWriter, r *http.Request) (any, error) {
	if err := api.ValidateRuntimeName(r.PathValue("runtime")); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	return g.catalog.DeleteFunction(r.Context(), &wire.VersionKey{Function: wire.FormatRuntimeKey(r.PathValue("runtime"))})
}

func (g *Gateway) newPull(credentials api.RegistryCredentials) *wire.ImagePull {
	return &wire.ImagePull{
		AllowedRegistries: g.AllowedRegistries,
		Username:          credentials.Username, Password: credentials.Password, IdentityToken: credentials.IdentityToken, RegistryToken: credentials.RegistryToken,
	}
}
