package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
)

// resourceState is an alias, a URL or a concurrency. A call leaves an empty member unchanged.
type resourceState struct {
	exists bool
	// value is an alias's version, a URL's origin or a concurrency.
	value, description string
}

type managementCall struct {
	id, resource, method string
	argument             resourceState
}

type managementAnswer struct {
	status int
	state  resourceState
}

func drawManagementCall(random *rand.Rand, id string) managementCall {
	call := managementCall{id: id, resource: []string{"alias", "url", "concurrency"}[random.IntN(5)%3]}
	call.method = []string{http.MethodGet, http.MethodPut, http.MethodDelete, http.MethodPost, http.MethodPut}[random.IntN(5)]
	switch call.resource {
	case "alias":
		arguments := []resourceState{{value: strconv.Itoa(1 + random.IntN(2))}, {description: id}}
		if call.argument = arguments[random.IntN(2)]; call.method == http.MethodPost {
			call.argument.value = arguments[0].value
		}
	case "url":
		call.argument.value = "https://" + id + ".test"
	default:
		call.method, call.argument.value = strings.Replace(call.method, http.MethodPost, http.MethodPut, 1), strconv.Itoa(random.IntN(3))
	}
	return call
}

func (call managementCall) formatRequest() (path string, body map[string]any) {
	switch call.resource {
	case "alias":
		path, body = "/2015-03-31/functions/shop/aliases/live", map[string]any{"FunctionVersion": call.argument.value, "Description": call.argument.description}
		if maps.DeleteFunc(body, func(_ string, value any) bool { return value == "" }); call.method == http.MethodPost {
			path, body["Name"] = strings.TrimSuffix(path, "/live"), "live"
		}
		return path, body
	case "url":
		return "/2021-10-31/functions/shop/url", map[string]any{"AuthType": "NONE", "Cors": map[string]any{"AllowOrigins": []string{call.argument.value}}}
	}
	if call.method == http.MethodGet {
		return "/2019-09-30/functions/shop/concurrency", nil
	}
	return "/2017-10-31/functions/shop/concurrency", map[string]any{"ReservedConcurrentExecutions": json.Number(call.argument.value)}
}

// sendManagementCall repeats call until it has an answer that an SDK takes as final. The status is zero if there is none.
func (c *testCluster) sendManagementCall(ctx context.Context, call managementCall) managementAnswer {
	path, body := call.formatRequest()
	encoded, _ := json.Marshal(body)
	for ; ctx.Err() == nil; clock.Sleep(ctx, pollInterval) {
		request, _ := http.NewRequestWithContext(ctx, call.method, c.ClientConfig().Endpoints[0]+path, strings.NewReader(string(encoded)))
		request.Header = newHeader("Authorization", "Bearer "+c.ClientConfig().Token, "Amz-Sdk-Invocation-Id", call.id)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		content, err := io.ReadAll(response.Body)
		if cmp.Or(err, response.Body.Close()) != nil || response.StatusCode >= http.StatusTooManyRequests {
			continue
		}
		var document struct {
			FunctionVersion, Description string
			ReservedConcurrentExecutions json.Number
			Cors                         struct{ AllowOrigins []string }
		}
		_ = json.Unmarshal(content, &document) // 204 has no body.
		value := cmp.Or(document.FunctionVersion, document.ReservedConcurrentExecutions.String(), strings.Join(document.Cors.AllowOrigins, " "))
		return managementAnswer{response.StatusCode, resourceState{exists: value != "", value: value, description: document.Description}}
	}
	return managementAnswer{}
}

// stepManagementModel is the sequential behavior of one resource.
func stepManagementModel(state resourceState, call managementCall, answer managementAnswer) (isLegal bool, next resourceState) {
	needsResource := call.resource != "concurrency" && call.method != http.MethodPost && (call.resource == "alias" || call.method != http.MethodDelete)
	switch {
	case answer.status == http.StatusConflict: // A concurrent change may supersede any other.
		return call.method != http.MethodGet, state
	case needsResource && !state.exists:
		return answer.status == http.StatusNotFound, state
	case answer.status >= http.StatusBadRequest || call.method == http.MethodPost && state.exists:
		return false, state
	case call.method == http.MethodGet:
		next = state
	case call.method != http.MethodDelete:
		next = resourceState{true, cmp.Or(call.argument.value, state.value), cmp.Or(call.argument.description, state.description)}
	}
	return answer.state == next, next
}

func TestManagementCallsAreLinearizable(t *testing.T) {
	const clientCount, callsPerClient = 4, 80
	c := startManagedCluster(t)
	ctx := newContext(t)
	c.createShop(t, "a")
	c.updateShop(t, "b")

	var mu sync.Mutex
	var ticks atomic.Int64
	histories, successCounts := map[string][]porcupine.Operation{}, map[string]int{}
	var clients sync.WaitGroup
	for clientIndex := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(clientIndex)))
			var changes []porcupine.Operation
			for index := range callsPerClient {
				call, start := drawManagementCall(random, fmt.Sprintf("call-%d-%d", clientIndex, index)), ticks.Add(1)
				// The client sees the last answer. The other try precedes it or runs beside it, and its response is lost.
				var otherTry sync.WaitGroup
				var lostAnswer *managementAnswer
				if mode := random.IntN(4); mode < 2 && call.method != http.MethodGet {
					if otherTry.Go(func() { lostAnswer = new(c.sendManagementCall(ctx, call)) }); mode == 0 {
						otherTry.Wait()
					}
				}
				answer := c.sendManagementCall(ctx, call)
				operation := porcupine.Operation{ClientId: clientIndex, Input: call, Output: answer, Call: start, Return: ticks.Add(1)}
				if otherTry.Wait(); lostAnswer != nil {
					assert.Equal(t, *lostAnswer, answer, "two tries of %+v", call)
				}
				if call.method != http.MethodGet {
					changes = append(changes, operation)
				}
				if len(changes) > 0 && random.IntN(3) == 0 {
					late := changes[random.IntN(len(changes))]
					assert.Equal(t, late.Output, c.sendManagementCall(ctx, late.Input.(managementCall)), "a late try of %+v", late.Input)
				}
				mu.Lock()
				if histories[call.resource] = append(histories[call.resource], operation); answer.status < http.StatusBadRequest {
					successCounts[call.method+" "+call.resource]++
				}
				mu.Unlock()
			}
		})
	}
	clients.Wait()

	model := porcupine.Model{
		Init: func() any { return resourceState{} },
		Step: func(state, call, answer any) (bool, any) {
			return stepManagementModel(state.(resourceState), call.(managementCall), answer.(managementAnswer))
		},
	}
	for resource, history := range histories {
		slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
		assert.True(t, porcupine.CheckOperations(model, history), "the history of the %s is not linearizable: %+v", resource, history)
	}
	require.Len(t, successCounts, 11, "every operation must have succeeded")
}
