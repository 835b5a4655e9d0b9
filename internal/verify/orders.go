package verify

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// clientsPerBuyer keeps the orders, which take up to four slots each, a small part of the load.
	clientsPerBuyer   = 8
	orderRetryDelayMs = 200
)

//go:embed orders.py
var ordersSource []byte

func (s *runState) getShopFunction() string { return "verify-" + s.runName + "-shop" }

func (s *runState) getStepFunction() string { return "verify-" + s.runName + "-step" }

// writeOrdersPackage returns a temporary directory, which the caller removes.
func writeOrdersPackage() (directory string, err error) {
	if directory, err = os.MkdirTemp("", "burst-shop-"); err != nil {
		return "", err
	}
	if err := os.WriteFile(filepath.Join(directory, "orders.py"), ordersSource, 0o644); err != nil {
		return "", errors.Join(err, os.RemoveAll(directory))
	}
	return directory, nil
}

// deployShop deploys the caller and its callee, whose cap makes some calls queue.
func (s *runState) deployShop(ctx context.Context, witnessAddress string) error {
	directory, err := writeOrdersPackage()
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	step := client.Deployment{Function: s.getStepFunction(), Path: directory}
	step.Runtime, step.TimeoutMs = api.RuntimePython, uint32(functionTimeout.Milliseconds())
	step.Env = map[string]string{"WITNESS_ADDRESS": witnessAddress, "STEP_FUNCTION": step.Function}
	shop := step
	step.Handler, step.AllowEgress, step.MaxConcurrency = "orders.run_step", []string{witnessAddress}, cappedConcurrency
	shop.Function, shop.Handler, shop.AllowInvoke, shop.AsyncRetryDelayMs = s.getShopFunction(), "orders.handle_shop_event", []string{step.Function}, orderRetryDelayMs
	for _, deployment := range []client.Deployment{step, shop} {
		if _, err := s.cluster.Deploy(ctx, deployment); err != nil {
			return fmt.Errorf("deploy %s: %w", deployment.Function, err)
		}
	}
	return nil
}

// placeOrders starts one order after another until loadCtx ends.
func (s *runState) placeOrders(ctx, loadCtx context.Context, buyerIndex int) (orders []*history.Order) {
	for loadCtx.Err() == nil {
		order := &history.Order{
			ID:       fmt.Sprintf("%s-order-%d-%d", s.runName, buyerIndex, len(orders)),
			Scenario: history.Scenarios[(buyerIndex+len(orders))%len(history.Scenarios)],
		}
		s.completeOrder(ctx, order, buyerIndex+len(orders))
		if order.Scenario == history.ScenarioEvent {
			s.waitForMail(ctx, order)
		}
		orders = append(orders, order)
	}
	return orders
}

// completeOrder submits the order until it is accepted, and waits for its result. Orders that can fail have Lambda's
// type Event, so the cluster retries them.
func (s *runState) completeOrder(ctx context.Context, order *history.Order, route int) {
	request := probe.Request{Function: s.getShopFunction(), ID: order.ID, Event: fmt.Appendf(nil, `{"scenario": %q}`, order.Scenario)}
	send := s.pool.Submit
	if order.Scenario.CanFail() {
		send = s.pool.SubmitEvent
	}
	for deadline := time.Now().Add(2 * recoveryTimeout); time.Now().Before(deadline) && probe.Sleep(ctx, retryDelay); route++ {
		requestCtx, cancel := context.WithTimeout(ctx, 2*requestWait)
		response := send(requestCtx, route, request)
		cancel()
		order.Status, order.Body, order.FunctionError, order.Attempt = response.Status, string(response.Body), response.FunctionError, response.Attempt
		switch response.Status {
		case http.StatusOK, http.StatusNotFound:
			return
		case http.StatusAccepted:
			send, request.Wait = s.pool.Get, requestWait
		}
	}
}

// waitForMail returns once the Event of a confirmed order has a result. The checker reports one that the witness has not seen end.
func (s *runState) waitForMail(ctx context.Context, order *history.Order) {
	var answers struct{ Mail string }
	if order.FunctionError != "" || json.Unmarshal([]byte(order.Body), &answers) != nil {
		return
	}
	_ = repeatUntilAcknowledged(ctx, "read the mail", func(ctx context.Context) error {
		invocation, err := s.cluster.Get(ctx, s.getStepFunction(), strings.TrimPrefix(answers.Mail, "mail:"), requestWait)
		if err == nil && !invocation.Completed {
			return errors.New("the mail is unfinished")
		}
		return err
	})
}
