package lambdaapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/wire"
)

// A request that may change something has its change ID before its operation begins, so every refusal is saved. The operation commits one
// Build or one Edit. It reads the function's state only within those, and answers only from their outcome, which is equal for all tries.

// Deployer is the gateway's path for changes, which the native API takes too.
type Deployer interface {
	// RunChange calls apply as one administrative change.
	RunChange(w http.ResponseWriter, r *http.Request, grant auth.Grant, getKey KeyFunc, apply func(context.Context) error) error
	// BuildVersion needs the context of RunChange, and describes a refusal in header.
	BuildVersion(ctx context.Context, header http.Header, build Build) (*wire.EditOutcome, error)
	// EditFunction needs the context of RunChange. It calls plan again whenever the function has changed before the commit.
	EditFunction(ctx context.Context, function string, requestHash []byte, plan Plan) (*wire.EditOutcome, error)
	// ReadSettings returns the FunctionConfig, and the Env and Annotations if the version's release has recorded them. The maps are read-only.
	ReadSettings(ctx context.Context, version *wire.Version) (api.DeploySpec, error)
	// SpoolBody writes the rest of a request, whose sender may be unknown, to disk.
	SpoolBody(w http.ResponseWriter, body io.Reader) (Spool, error)
	// PreseedVersion waits a few seconds at most for the function's hosts to hold version.
	PreseedVersion(ctx context.Context, version *wire.Version)
}

// KeyFunc returns wire.Change.RequestKey. partNumber is 1, except for the second change that a request needs at cluster version 7.
type KeyFunc func(partNumber int) []byte

// Build creates a function, or replaces its current version.
type Build struct {
	Function    string
	RequestHash []byte
	IsCreation  bool
	// Generation, unless it is zero, must be that of the current version.
	Generation uint64
	Apply      func(*api.DeploySpec) error
	// Zip replaces the package, and PullsImage the image.
	Zip         Spool
	PullsImage  bool
	Labels      map[string]string
	IsPublished bool
}

// Edit has the parts of a wire.FunctionEdit, each of which may be nil.
type Edit struct {
	// Controls is an api.UpdateRequest.Config that needs no build.
	Controls map[string]any
	Routing  *wire.RoutingChange
	Labels   *wire.LabelChange
	Answer   []byte
}

// Plan derives an edit from a function's state, or refuses the request. If the request's own success would cause that refusal, it
// returns the edit too, with an Answer, because a catalog at cluster version 7 saves none.
type Plan func(*wire.VersionList) (Edit, error)

// getChangeKey gives the retries of an SDK, which repeats its invocation ID, the first try's answer.
func (c *call) getChangeKey(partNumber int) []byte {
	id := getSDKInvocationID(c.r.Header)
	if id == "" {
		return nil
	}
	// The request is part of the key, because callers that were restored from one snapshot can draw the same ID.
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %d %s", c.requestHash, partNumber, id))
	return hash[:16]
}

func (c *call) commitEdit(plan func(functionState) (Edit, error)) (*wire.EditOutcome, error) {
	return c.Deployer.EditFunction(c.ctx, c.function, c.requestHash, func(list *wire.VersionList) (Edit, error) {
		edit, err := plan(newFunctionState(list, c.function))
		if edit.Routing != nil {
			edit.Routing.Function = c.function
		}
		if edit.Labels != nil {
			edit.Labels.Function = c.function
		}
		return edit, err
	})
}

// editFunction returns the Answer of the try that took effect.
func (c *call) editFunction(plan func(functionState) (Edit, error)) (any, error) {
	outcome, err := c.commitEdit(plan)
	return json.RawMessage(outcome.GetAnswer()), err
}

// encode cannot fail, because a document has only strings, numbers and JSON that was parsed.
func (d document) encode() []byte {
	encoded, _ := json.Marshal(d)
	return encoded
}
