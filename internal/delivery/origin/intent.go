package origin

import (
	"context"
	"fmt"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// Intent is a record in the catalog that holds back chunk collection for an hour at most.
type Intent struct {
	ID     uint64
	groups router.GroupCaller
}

// OpenIntent commits an intent for other work than a deploy. name must be invalid as a function's name.
func OpenIntent(ctx context.Context, groups router.GroupCaller, name string) (Intent, error) {
	opened, err := membership.CallCatalog(ctx, groups, catalogTimeout, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: name})
	if err != nil {
		return Intent{}, fmt.Errorf("open intent %s: %w", name, err)
	}
	return Intent{ID: opened.Id, groups: groups}, nil
}

// Renew restarts the hour of a backup's intent, and fails if the intent has ended.
func (i Intent) Renew(ctx context.Context) error {
	_, err := membership.CallCatalog(ctx, i.groups, catalogTimeout, wire.CatalogClient.RenewIntent, &wire.DeployIntent{Id: i.ID})
	return err
}

// Close ends the intent in the background, even after ctx has ended. If that fails, the intent expires.
func (i Intent) Close(ctx context.Context) {
	go membership.CallCatalog(context.WithoutCancel(ctx), i.groups, catalogTimeout, wire.CatalogClient.AbortDeploy, &wire.DeployIntent{Id: i.ID}) //nolint:errcheck // as above
}
