package main

import (
	"fmt"
	"strings"
)

var segmentScenarios = map[string]segmentConfig{
	"A-two-epochs":              {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RestartCount: 1, RollCount: 1, Watermarks: true, Kinds: true, Deletion: true},
	"A-two-chunks":              {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 2, RestartCount: 1, Watermarks: true},
	"A-slow-tail":               {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 2, RestartCount: 1, SlowTails: true},
	"A-resend":                  {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 2, RestartCount: 1, Kinds: true, Resends: true},
	"A-resend-deep":             {Epochs: []uint8{1, 2, 3, 4}, NodeCount: 4, ReplicaCount: 3, ChunkCount: 3, RestartCount: 3, RollCount: 2, Watermarks: true, Kinds: true, Deletion: true, BufferedWrites: true, SlowTails: true, Retries: true, Resends: true},
	"A-retry":                   {Epochs: []uint8{1, 2, 3}, NodeCount: 2, ReplicaCount: 2, ChunkCount: 2, Kinds: true, Retries: true},
	"A-retry-deep":              {Epochs: []uint8{1, 2, 3, 4}, NodeCount: 4, ReplicaCount: 3, ChunkCount: 3, RestartCount: 2, RollCount: 2, Watermarks: true, Kinds: true, Deletion: true, BufferedWrites: true, Retries: true},
	"A-buffered":                {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RestartCount: 3, BufferedWrites: true},
	"A-three-epochs":            {Epochs: []uint8{1, 2, 3}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RestartCount: 1},
	"A-three-epochs-roll":       {Epochs: []uint8{1, 2, 3}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RollCount: 1},
	"A-three-epochs-two-chunks": {Epochs: []uint8{1, 2, 3}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 2},
	"A-same-epoch":              {Epochs: []uint8{1, 2, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1},
	"A-n2":                      {Epochs: []uint8{1, 2, 3}, NodeCount: 2, ReplicaCount: 2, ChunkCount: 1, RestartCount: 1, RollCount: 1},
	"A-n2-kinds":                {Epochs: []uint8{1, 2, 3}, NodeCount: 2, ReplicaCount: 2, ChunkCount: 1, Kinds: true, Deletion: true},
	"A-witness":                 {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RestartCount: 2, BufferedWrites: true, Witness: true},
	"A-witness-two-chunks":      {Epochs: []uint8{1, 2}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 2, RestartCount: 2, Witness: true},
	"A-witness-three-epochs":    {Epochs: []uint8{1, 2, 3}, NodeCount: 3, ReplicaCount: 3, ChunkCount: 1, RestartCount: 1, Witness: true},
	"A-witness-deep":            {Epochs: []uint8{1, 2, 3, 4}, NodeCount: 4, ReplicaCount: 3, ChunkCount: 3, RestartCount: 5, RollCount: 3, Watermarks: true, Kinds: true, Deletion: true, BufferedWrites: true, Witness: true},
	"A-deep":                    {Epochs: []uint8{1, 2, 3, 4}, NodeCount: 4, ReplicaCount: 3, ChunkCount: 3, RestartCount: 4, RollCount: 3, Watermarks: true, Kinds: true, Deletion: true, BufferedWrites: true},
	"A-deep-n2":                 {Epochs: []uint8{1, 2, 3, 4}, NodeCount: 3, ReplicaCount: 2, ChunkCount: 3, RestartCount: 3, RollCount: 3, Watermarks: true, Kinds: true, Deletion: true, BufferedWrites: true},
}

var acceptorScenarios = map[string]acceptorConfig{
	"B3":                 {GroupSize: 3, Epochs: []uint8{1, 2}, RestartCount: 2, Reader: true},
	"B3-cold-start":      {GroupSize: 3, Epochs: []uint8{1, 2}, RestartCount: 3},
	"B3-rollback":        {GroupSize: 3, Epochs: []uint8{1, 2}, RestartCount: 1, Reader: true, Snapshots: true},
	"B3-same-epoch":      {GroupSize: 3, Epochs: []uint8{1, 1}, RestartCount: 3},
	"B3-incarnations":    {GroupSize: 3, RestartCount: 4},
	"B3-move":            {GroupSize: 3, Epochs: []uint8{1, 2}, RestartCount: 1, Move: true},
	"B3-join-deep":       {GroupSize: 3, Epochs: []uint8{1, 2, 3}, RestartCount: 5, Reader: true, Move: true, Join: true},
	"B5":                 {GroupSize: 5, Epochs: []uint8{1, 2}, RestartCount: 1},
	"B5-directed":        {GroupSize: 5, Directed: true},
	"B5-same-epoch":      {GroupSize: 5, Epochs: []uint8{1, 1}, RestartCount: 8},
	"B3-witness":         {GroupSize: 3, Epochs: []uint8{1, 1}, RestartCount: 2, Snapshots: true, Witness: true},
	"B3-witness-records": {GroupSize: 3, Epochs: []uint8{1, 2}, RestartCount: 2, Snapshots: true, Witness: true},
	"B3-witness-stale":   {GroupSize: 3, Epochs: []uint8{1, 1}, RestartCount: 3, Snapshots: true, Witness: true, StaleWitness: true},
	"B3-witness-deep":    {GroupSize: 3, Epochs: []uint8{1, 2, 2}, RestartCount: 6, Reader: true, Snapshots: true, Move: true, Witness: true, StaleWitness: true},
	"B5-witness-deep":    {GroupSize: 5, Epochs: []uint8{1, 2, 2}, RestartCount: 8, Reader: true, Snapshots: true, Witness: true, StaleWitness: true},
	"B3-deep":            {GroupSize: 3, Epochs: []uint8{1, 2, 2}, RestartCount: 6, Reader: true, Snapshots: true},
	"B5-deep":            {GroupSize: 5, Epochs: []uint8{1, 2, 2}, RestartCount: 8, Reader: true, Snapshots: true},
	"B3-move-deep":       {GroupSize: 3, Epochs: []uint8{1, 2, 2}, RestartCount: 5, Reader: true, Snapshots: true, Move: true},
}

var sessionScenarios = map[string]sessionConfig{
	"C":            {HelloCount: 4, MaxEpoch: 4},
	"C-seal":       {HelloCount: 3, MaxEpoch: 4, HasSeal: true},
	"C-preemption": {HelloCount: 3, MaxEpoch: 4, HasPreemption: true},
	"C-seal-deep":  {HelloCount: 4, MaxEpoch: 5, HasSeal: true},
}

// runScenario searches the model that specification names, as SCENARIO[:OPTION,OPTION...].
func runScenario(specification string, limits Limits) (Result, error) {
	name, optionList, _ := strings.Cut(specification, ":")
	options, err := parseOptions(optionList)
	if err != nil {
		return Result{}, err
	}
	if config, found := segmentScenarios[name]; found {
		config.Options = options
		return runSearch(&config, limits)
	}
	if config, found := acceptorScenarios[name]; found {
		config.Options = options
		return runSearch(&config, limits)
	}
	if config, found := sessionScenarios[name]; found {
		config.Options = options
		return runSearch(&config, limits)
	}
	if name == "J" {
		return runSearch(&joinConfig{options}, limits)
	}
	if name == "D-evidence" {
		return runSearch(&evidenceConfig{options}, limits)
	}
	if name == "V" {
		return runSearch(&liveConfig{options}, limits)
	}
	if replicaCount, found := map[string]int{"V-blocked": 3, "V-blocked-2": 2}[name]; found {
		return runSearch(&liveFenceConfig{options, replicaCount}, limits)
	}
	if name == "R" {
		return runSearch(&remainderConfig{options}, limits)
	}
	if name == "D" {
		return runSearch(&declarationConfig{options}, limits)
	}
	return Result{}, fmt.Errorf("unknown scenario %q; see scenarios.go", name)
}
