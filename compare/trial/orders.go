package trial

import (
	"math/rand/v2"
	"sync"
	"time"

	"kore/compare/job"
)

// order is a token: either it waits in the queue, or one update holds it.
type order struct {
	number   uint64
	merchant job.Merchant
	state    int
	last     *job.Update
	ready    time.Duration
}

func (o order) fill(update *job.Update) {
	update.Order, update.Merchant, update.Previous = o.number, o.merchant, o.last
}

// orders are those between two states, oldest first.
type orders struct {
	sync.Mutex
	waiting []order
	made    uint64
}

// take makes an order if none is ready. Those of the first second start part-way through their
// lives, or all would march in step.
func (q *orders) take(now time.Duration) order {
	q.Lock()
	defer q.Unlock()
	if len(q.waiting) > 0 && q.waiting[0].ready <= now {
		oldest := q.waiting[0]
		q.waiting = q.waiting[1:]
		return oldest
	}
	q.made++
	fresh := order{number: q.made, merchant: job.DrawMerchant()}
	if now < job.Dwell {
		fresh.state = rand.N(job.States)
	}
	return fresh
}

func (q *orders) advance(o order, by *job.Update, now time.Duration) {
	o.state, o.last, o.ready = o.state+1, by, now+job.Dwell
	if o.state < job.States {
		q.Lock()
		defer q.Unlock()
		q.waiting = append(q.waiting, o)
	}
}
