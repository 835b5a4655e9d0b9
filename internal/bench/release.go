package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/bench/report"
)

// releaseSteps each begin after a fraction of the load's duration, and give the staged version a percentage of the invocations.
var releaseSteps = []struct {
	name              string
	fraction, percent float64
}{{"canary", 0.15, 5}, {"promotion", 0.4, 100}, {"rollback", 0.7, 0}}

// stageRelease precedes the lead-in. The staged version has the default settings for delivery, whatever the profile.
func (o *observer) stageRelease(ctx context.Context) error {
	function := listReplacements(o.options.Settings)[0]
	function.NoPromote, function.NoPreseed = true, false
	version, err := o.deployer.Deploy(ctx, function)
	o.versions, o.observations.Release = append(o.versions, version), &report.Release{Version: version.Version}
	return err
}

func (o *observer) releaseUnderLoad(ctx context.Context, start time.Time) (err error) {
	function, release := o.versions[0].Function, o.observations.Release
	for _, step := range releaseSteps {
		sleepUntil(ctx, start.Add(time.Duration(step.fraction*float64(o.options.Settings.Duration))))
		began := time.Since(start)
		if step.percent > 0 {
			_, err = o.cluster.Promote(ctx, function, release.Version, step.percent)
		} else {
			_, err = o.cluster.Rollback(ctx, function, "")
		}
		if err != nil {
			release.Steps = nil // The routing is unknown from here on.
			return fmt.Errorf("%s of %s: %w", step.name, function, err)
		}
		release.Steps = append(release.Steps, report.ReleaseStep{
			Name: step.name, Percent: step.percent, BeganMs: report.ToMilliseconds(began), AcknowledgedMs: report.ToMilliseconds(time.Since(start)),
		})
	}
	return nil
}
