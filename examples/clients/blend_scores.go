// Ranks candidates by a weighted mean of several models' scores.
//
// Usage: blend_scores NAME:PORT, where NAME has an address for each root.
// Set TRIMFAN_TOKEN if the roots have credentials, and TRIMFAN_CA_CERTIFICATE if they have TLS.
package main

import (
	"context"
	_ "embed"
	"fmt"
	"log"
	"math"
	"os"
	"sort"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	_ "google.golang.org/grpc/health" // Enables the healthCheckConfig of serviceConfig.
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	trimfanv1 "trimfan/v1"
)

// Generous, because the first call also connects. A feed service would use 120 ms on a warm connection.
const timeout = 10 * time.Second

//go:embed service_config.json
var serviceConfig string

var modelWeights = map[string]float64{"click": 0.75, "share": 0.25}

func connectToRoots(target string) (*grpc.ClientConn, error) {
	// Later releases of grpc-go prefer NewClient and insecure.NewCredentials, which Debian 12's lacks.
	security := grpc.WithInsecure()
	if file := os.Getenv("TRIMFAN_CA_CERTIFICATE"); file != "" {
		tls, err := credentials.NewClientTLSFromFile(file, "")
		if err != nil {
			return nil, fmt.Errorf("cannot read TRIMFAN_CA_CERTIFICATE=%s: %w", file, err)
		}
		security = grpc.WithTransportCredentials(tls)
	}
	// By default, a restarted root stays unused for up to 2 minutes.
	reconnect := backoff.DefaultConfig
	reconnect.MaxDelay = time.Second
	return grpc.Dial("dns:///"+target, security,
		grpc.WithDefaultServiceConfig(serviceConfig),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 2 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}

// callScore repeats the call once, on the next root, if its root is down.
func callScore(client trimfanv1.ScoringClient, request *trimfanv1.ScoreRequest) (*trimfanv1.ScoreResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if token := os.Getenv("TRIMFAN_TOKEN"); token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
	}
	response, err := client.Score(ctx, request)
	if status.Code(err) == codes.Unavailable {
		return client.Score(ctx, request)
	}
	return response, err
}

// blendScores returns the weighted mean over the models that scored the candidate at index, or false if none did.
func blendScores(response *trimfanv1.ScoreResponse, index int) (float64, bool) {
	var weightedSum, totalWeight float64
	isCounted := map[string]bool{}
	for _, result := range response.Results {
		// A model counts once, however many of its partitions answered. NaN means unscored.
		if score := float64(result.Scores[index]); !math.IsNaN(score) && !isCounted[result.Model] {
			isCounted[result.Model] = true
			weightedSum += modelWeights[result.Model] * score
			totalWeight += modelWeights[result.Model]
		}
	}
	return weightedSum / totalWeight, totalWeight > 0
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: blend_scores NAME:PORT")
	}
	connection, err := connectToRoots(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close()

	request := &trimfanv1.ScoreRequest{
		UserId:       proto.Int64(42),
		CandidateIds: []int64{17, 18, 99},
		DeadlineMs:   uint32(timeout.Milliseconds()),
		Features: map[string]*trimfanv1.FeatureColumn{
			"hour_of_day":     {Ints: []int64{13}},
			"author_affinity": {Floats: []float32{0.9, 0.1, 0.5}},
		},
	}
	for model := range modelWeights {
		request.Models = append(request.Models, model)
	}
	response, err := callScore(trimfanv1.NewScoringClient(connection), request)
	if err != nil {
		log.Fatal(err)
	}

	for _, missing := range response.MissingPartitions {
		log.Printf("partition %s is missing: %s", missing.Partition, missing.Reason)
	}
	var ranking []*trimfanv1.RankedCandidate
	for index, id := range request.CandidateIds {
		if score, isScored := blendScores(response, index); isScored {
			ranking = append(ranking, &trimfanv1.RankedCandidate{CandidateId: id, Score: score})
		} else {
			log.Printf("no model scored candidate %d", id)
		}
	}
	sort.SliceStable(ranking, func(left, right int) bool { return ranking[left].Score > ranking[right].Score })
	for _, candidate := range ranking {
		fmt.Printf("%d %.4f\n", candidate.CandidateId, candidate.Score)
	}
}
