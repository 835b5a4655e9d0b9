package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/robfig/cron/v3"
)

// Defaults and limits of a function's queue. See docs/queue.md.
const (
	MaxQueueDelay = 7 * 24 * time.Hour
	// MaxQueueTimeout leaves a request that has waited time to run within MaxWait.
	MaxQueueTimeout = 10 * time.Minute
	// DefaultMaxQueueAge is Lambda's.
	DefaultMaxQueueAge     = 6 * time.Hour
	MaxQueueAgeLimit       = 7 * 24 * time.Hour
	DefaultQueueQuotaBytes = 1 << 30
	MaxQueueQuotaBytes     = 1 << 50
	MaxScheduleBytes       = 256
)

// The saved errors of invocations that the platform has ended. Those of the last two have never run.
const (
	ErrorAttemptsExhausted = "Platform.AttemptsExhausted"
	ErrorCancelled         = "Platform.Cancelled"
	ErrorQueueTimeout      = "Platform.QueueTimeout"
	ErrorExpired           = "Platform.Expired"
)

// CancelRequest selects the invocations of a function to cancel, without naming them.
type CancelRequest struct {
	// IncludesRunning adds the running invocations to those that wait.
	IncludesRunning bool `json:"running,omitempty"`
}

// CancelResult counts the invocations that one try of a request has cancelled.
type CancelResult struct {
	CancelledCount int64 `json:"cancelled"`
}

// PauseRequest pauses or resumes a function.
type PauseRequest struct {
	IsPaused bool `json:"paused"`
}

// Schedule is a parsed cron expression.
type Schedule struct{ parsed cron.Schedule }

// ParseSchedule accepts five fields, six with the seconds first, or a name such as @hourly.
func ParseSchedule(expression string) (Schedule, error) {
	// The times of @every depend on when it is evaluated, so two stores would disagree about them.
	if len(expression) > MaxScheduleBytes || strings.Contains(expression, "TZ=") || strings.HasPrefix(expression, "@every") {
		return Schedule{}, fmt.Errorf("schedule %.80q must be a cron expression in UTC of at most %d bytes, such as \"*/5 * * * *\"", expression, MaxScheduleBytes)
	}
	// The library would test every second of five years for such a field.
	if slices.ContainsFunc(strings.Fields(expression), func(field string) bool { return strings.Trim(field, ",") == "" }) {
		return Schedule{}, fmt.Errorf("schedule %q has a field that selects no value", expression)
	}
	parsed, err := cron.NewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor).Parse(expression)
	if err != nil {
		return Schedule{}, fmt.Errorf("schedule %q: %w", expression, err)
	}
	schedule := Schedule{parsed}
	if schedule.FindNext(time.Unix(0, 0)).IsZero() {
		return Schedule{}, fmt.Errorf("schedule %q is never due", expression)
	}
	return schedule, nil
}

// FindNext returns the first due time that is later than after, or zero if there is none within five years.
func (s Schedule) FindNext(after time.Time) time.Time { return s.parsed.Next(after.UTC()) }

// FormatScheduledID returns the ID of the invocation for a due time of a schedule.
func FormatScheduledID(due time.Time) string {
	return "schedule-" + due.UTC().Format("20060102T150405Z")
}

func (c *FunctionConfig) validateQueue() (err error) {
	switch {
	case int64(c.QueueTimeoutMs) > MaxQueueTimeout.Milliseconds():
		return fmt.Errorf("queue timeout of %d ms exceeds %s", c.QueueTimeoutMs, MaxQueueTimeout)
	case int64(c.MaxQueueAgeMs) > MaxQueueAgeLimit.Milliseconds():
		return fmt.Errorf("maximum queue age of %d ms exceeds %s", c.MaxQueueAgeMs, MaxQueueAgeLimit)
	case c.QueueQuotaBytes > MaxQueueQuotaBytes:
		return fmt.Errorf("queue quota of %d bytes exceeds %d", c.QueueQuotaBytes, uint64(MaxQueueQuotaBytes))
	case c.Schedule != "":
		_, err = ParseSchedule(c.Schedule)
	}
	return cmp.Or(checkQuestionMarks(c.Schedule), err)
}

// checkQuestionMarks refuses EventBridge's expressions, whose six fields begin with the minute and always have a "?" in the
// third or fifth. It is no part of ParseSchedule, which must accept every stored schedule.
func checkQuestionMarks(expression string) error {
	fields := strings.Fields(expression)
	for index, field := range fields {
		if isDay := index == len(fields)-3 || index == len(fields)-1; !isDay && strings.Contains(field, "?") {
			return fmt.Errorf(`schedule %.80q has "?" outside its two day fields; six fields begin with the second, so for an EventBridge expression `+
				"remove the year and name the weekdays, as MON-FRI", expression)
		}
	}
	return nil
}

// QueueLoad describes queued invocations, whether they are due or not.
type QueueLoad struct {
	QueuedCount uint64 `json:"queued_count"`
	// QueueAgeMs is the time since the earliest of them became due, or zero.
	QueueAgeMs int64 `json:"queue_age_ms"`
}
