package gateway

import (
	"encoding/json"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/quota"
)

func readUpdate(budget *quota.Pool, account, body string) (*specReservation, error) {
	reservation := &specReservation{budget: budget, account: account}
	return reservation, reservation.readJSON(http.Header{}, strings.NewReader(body), new(api.UpdateRequest), true)
}

func TestSettingsWithTooManyValuesAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	body := `{"config": {"max_concurrency": [` + strings.Repeat("{},", 5_000_000) + `{}]}}`
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readUpdate(quota.NewPool(specBudgetBytes), "f", body)
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "commas and opening brackets")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*len(body)))
}

func TestLargeSettingsOfOneFunctionLeaveRoomForOthers(t *testing.T) {
	budget := quota.NewPool(specBudgetBytes)
	body, err := json.Marshal(api.UpdateRequest{
		Env: map[string]string{"LIST": strings.Repeat(",", api.MaxEnvBytes-4)}, WarmupEvents: [][]byte{make([]byte, api.MaxEventBytes), make([]byte, 5<<20)},
	})
	require.NoError(t, err)
	var reservations []*specReservation
	for err == nil {
		var reservation *specReservation
		reservation, err = readUpdate(budget, "greedy", string(body))
		reservations = append(reservations, reservation)
		require.Less(t, len(reservations), 5)
	}
	require.Equal(t, http.StatusTooManyRequests, problem.From(err).Status)
	reservations[len(reservations)-1].release()
	_, err = readUpdate(budget, "greedy", `{"config": {"url": "off"}}`)
	require.NoError(t, err)
	_, err = readUpdate(budget, "other", string(body))
	require.NoError(t, err)
}
