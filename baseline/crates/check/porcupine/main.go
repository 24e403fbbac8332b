// Searches for a linearization of each key's history. It reads one key on each line of its
// input, and prints the keys that have none.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	absent   = ""
	anyValue = "*"
	// The search is exponential in the number of calls that overlap, as many do in an outage.
	patience = 5 * time.Second
)

type register struct {
	Key   string
	Steps []step
}

// One operation's dealings with the key, at one instant between Call and Done. One that may never
// have happened has no end, so the search is free to put it last.
type step struct {
	Call, Done int64
	// What it found there, if it looked.
	Sees *string
	// What it left there, if it wrote.
	Leaves *string
	// What it left has a TTL.
	Mortal bool
}

type state struct {
	value  string
	mortal bool
}

type verdicts struct {
	Illegal   []string `json:"illegal"`
	Undecided int      `json:"undecided"`
}

// A mortal value expires at the moment that somebody first finds it gone.
func apply(now state, s step) (bool, state) {
	if s.Sees != nil {
		switch {
		case *s.Sees == absent && now.mortal:
			now = state{}
		case *s.Sees == anyValue && now.value != absent:
		case *s.Sees != now.value:
			return false, now
		}
	}
	if s.Leaves != nil {
		now = state{*s.Leaves, s.Mortal}
	}
	return true, now
}

var model = porcupine.Model{
	Init: func() interface{} { return state{} },
	Step: func(now, input, _ interface{}) (bool, interface{}) {
		return apply(now.(state), input.(step))
	},
}

func search(r register) porcupine.CheckResult {
	operations := make([]porcupine.Operation, len(r.Steps))
	for i, s := range r.Steps {
		operations[i] = porcupine.Operation{Input: s, Call: s.Call, Return: s.Done}
	}
	return porcupine.CheckOperationsTimeout(model, operations, patience)
}

func main() {
	registers := make(chan register, 1024)
	found := verdicts{Illegal: []string{}}
	var lock sync.Mutex
	var searchers sync.WaitGroup
	for i := 0; i < runtime.NumCPU(); i++ {
		searchers.Add(1)
		go func() {
			defer searchers.Done()
			for r := range registers {
				result := search(r)
				lock.Lock()
				switch result {
				case porcupine.Illegal:
					found.Illegal = append(found.Illegal, r.Key)
				case porcupine.Unknown:
					found.Undecided++
				}
				lock.Unlock()
			}
		}()
	}

	for input := json.NewDecoder(os.Stdin); ; {
		var r register
		if err := input.Decode(&r); err == io.EOF {
			break
		} else if err != nil {
			log.Fatal(err)
		}
		registers <- r
	}
	close(registers)
	searchers.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(found); err != nil {
		log.Fatal(err)
	}
}
