// Command survey draws from the common ID libraries, during initialization too if _HANDLER is "used".
// Timestamps are cut from the values.
package main

import (
	"fmt"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
	gofrs "github.com/gofrs/uuid/v5"
	"github.com/google/uuid"
	nanoid "github.com/matoous/go-nanoid/v2"
	"github.com/oklog/ulid/v2"
	"github.com/rs/xid"
	"github.com/segmentio/ksuid"
	"go.mongodb.org/mongo-driver/bson/primitive"
	"go.mongodb.org/mongo-driver/v2/bson"
)

func draw() (map[string]string, error) {
	return map[string]string{
		"gofrs/uuid v4":  gofrs.Must(gofrs.NewV4()).String(),
		"gofrs/uuid v7":  gofrs.Must(gofrs.NewV7()).String()[19:],
		"google/uuid v4": uuid.NewString(),
		"google/uuid v7": uuid.Must(uuid.NewV7()).String()[19:],
		"ksuid":          fmt.Sprintf("%x", ksuid.New().Payload()),
		"mongo-driver 1": primitive.NewObjectID().Hex()[8:],
		"mongo-driver 2": bson.NewObjectID().Hex()[8:],
		"nanoid":         nanoid.Must(),
		"ulid":           ulid.Make().String()[10:],
		"xid":            fmt.Sprintf("%x", xid.New().Bytes()[4:]),
	}, nil
}

func main() {
	uuid.EnableRandPool()
	if os.Getenv("_HANDLER") == "used" {
		_, _ = draw() // never fails
	}
	lambda.Start(draw)
}
