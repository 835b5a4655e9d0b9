// Command payment charges a card over HTTPS, and hands the ticket to another function as an Event.
// With the argument "server" it serves Lambda's Invoke API without a platform, on the listening socket in descriptor 3.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	lambdaservice "github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/google/uuid"
)

type payment struct {
	Order string `json:"order"`
	Seat  int    `json:"seat"`
	Card  string `json:"card"`
	Email string `json:"email"`
	Cents int    `json:"cents"`
	// Charge is empty before the provider has answered, and if it has declined the card.
	Charge string `json:"charge,omitempty"`
}

var functions *lambdaservice.Client

func main() {
	settings, err := config.LoadDefaultConfig(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	functions = lambdaservice.NewFromConfig(settings)
	if slices.Contains(os.Args, "server") {
		log.Fatal(serveInvokeAPI(lambda.NewHandler(handlePayment)))
	}
	lambda.Start(handlePayment)
}

func handlePayment(ctx context.Context, p payment) (_ payment, err error) {
	if p.Charge, err = chargeCard(ctx, p); err != nil || p.Charge == "" {
		return p, err
	}
	ticket, _ := json.Marshal(p) // the type has no field that can fail
	_, err = functions.Invoke(ctx, &lambdaservice.InvokeInput{
		FunctionName: aws.String("checkout-tickets"), InvocationType: types.InvocationTypeEvent, Payload: ticket,
	})
	return p, err
}

func chargeCard(ctx context.Context, p payment) (chargeID string, err error) {
	body, _ := json.Marshal(p) // the type has no field that can fail
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, os.Getenv("PROVIDER_URL")+"/charges", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	invocation, _ := lambdacontext.FromContext(ctx)
	request.Header.Set("Idempotency-Key", invocation.AwsRequestID)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the provider answered order %s with status %d", p.Order, response.StatusCode)
	}
	err = json.NewDecoder(response.Body).Decode(&p)
	return p.Charge, err
}

func serveInvokeAPI(handler lambda.Handler) error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	return http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		payload, err := io.ReadAll(request.Body)
		if err == nil {
			ctx := lambdacontext.NewContext(request.Context(), &lambdacontext.LambdaContext{AwsRequestID: uuid.NewString()})
			payload, err = handler.Invoke(ctx, payload)
		}
		if err != nil {
			w.Header().Set("X-Amz-Function-Error", "Unhandled")
			payload = []byte(err.Error())
		}
		_, _ = w.Write(payload)
	}))
}
