// Command caller calls the function charge once for each payload of its event: identical ones in sequence,
// and the others in parallel. It posts the results to WITNESS_URL before it returns them.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log"
	"net/http"
	"os"

	runtime "github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"golang.org/x/sync/errgroup"
)

func main() {
	settings, err := config.LoadDefaultConfig(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	client := lambda.NewFromConfig(settings)
	runtime.Start(func(ctx context.Context, payloads []json.RawMessage) ([]json.RawMessage, error) {
		var calls errgroup.Group
		results := make([]json.RawMessage, len(payloads))
		indexesByPayload := map[string][]int{}
		for index, payload := range payloads {
			indexesByPayload[string(payload)] = append(indexesByPayload[string(payload)], index)
		}
		for payload, indexes := range indexesByPayload {
			calls.Go(func() error {
				for _, index := range indexes {
					output, err := client.Invoke(ctx, &lambda.InvokeInput{FunctionName: new("charge"), Payload: []byte(payload)})
					if err != nil {
						return err
					}
					results[index] = output.Payload
				}
				return nil
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		encoded, _ := json.Marshal(results) // the callee returns JSON
		response, err := http.Post(os.Getenv("WITNESS_URL")+"/caller", "application/json", bytes.NewReader(encoded))
		if err != nil {
			return nil, err
		}
		return results, response.Body.Close()
	})
}
