package main

import (
	"context"
	"io"
	"log"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func readObject(ctx context.Context, client *s3.Client, key string) (body []byte, invocationID string, err error) {
	object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new("shop"), Key: &key})
	if err != nil {
		return nil, "", err
	}
	defer object.Body.Close()
	body, err = io.ReadAll(object.Body)
	return body, object.Metadata["invocation"], err
}

func main() {
	configuration, err := config.LoadDefaultConfig(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	client := s3.NewFromConfig(configuration)
	catalog, _, err := readObject(context.Background(), client, "catalog")
	if err != nil {
		log.Fatal(err)
	}
	lambda.Start(func(ctx context.Context) (map[string][]any, error) {
		settings, invocationID, err := readObject(ctx, client, "settings")
		return map[string][]any{"equal": {len(catalog), catalog[len(catalog)-32:], settings}, "unique": {invocationID}}, err
	})
}
