package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEventBridgeScheduleIsRefusedButAStoredOneStillParses(t *testing.T) {
	t.Parallel()
	for _, expression := range []string{"0/5 * * * ? *", "0 12 * * ? *", "0 12 ? * 2 *", "? * * * *"} {
		assert.ErrorContains(t, (&FunctionConfig{Schedule: expression}).validateQueue(), "EventBridge", expression)
		_, err := ParseSchedule(expression)
		assert.NoError(t, err, expression)
	}
	for _, expression := range []string{"0 12 ? * MON", "0 12 1 * ?", "0 0 12 ? * MON", "0 0 12 * * ?", "*/5 * * * *", "@hourly"} {
		assert.NoError(t, (&FunctionConfig{Schedule: expression}).validateQueue(), expression)
	}
}

func TestScheduleWithAnEmptyFieldIsRefusedBeforeTheSearch(t *testing.T) {
	t.Parallel()
	for _, expression := range []string{", * * * * *", ",, * * * *", "* * , * * *", "* * * * ,"} {
		_, err := ParseSchedule(expression)
		assert.ErrorContains(t, err, "selects no value", expression)
	}
}
