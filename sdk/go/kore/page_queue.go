package kore

import (
	"context"
	"sync"

	"example.com/kore/sdk/go/korepb"
)

const (
	// queuedBytesMax bounds what a tail reads ahead of its application, but for its last push.
	queuedBytesMax = 1 << 20
	// pageOverheadBytes is about the memory of a page without its events.
	pageOverheadBytes = 128
)

// pageQueue passes pages from a tail's subscriptions to its reader. It is bounded in bytes, and the
// reader takes all of it at once. A push may have one event, so a reader that took a few pushes for
// each of its commits could never catch up.
type pageQueue struct {
	// ready has a signal if take may have something to return.
	ready chan struct{}
	taken chan struct{}

	mu    sync.Mutex
	pages []*korepb.Page
	bytes int
	err   error
}

func newPageQueue() *pageQueue {
	return &pageQueue{ready: make(chan struct{}, 1), taken: make(chan struct{}, 1)}
}

// put adds the pages, and then waits while the queue is full.
func (q *pageQueue) put(ctx context.Context, pages []*korepb.Page) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pages = append(q.pages, pages...)
	for _, page := range pages {
		q.bytes += len(page.Batches) + pageOverheadBytes
	}
	signal(q.ready)
	for q.bytes >= queuedBytesMax && ctx.Err() == nil {
		q.mu.Unlock()
		select {
		case <-q.taken:
		case <-ctx.Done():
		}
		q.mu.Lock()
	}
}

// end gives the reader the error, after the pages.
func (q *pageQueue) end(err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.err = err
	signal(q.ready)
}

// take returns all the pages, which may be none, or else the error.
func (q *pageQueue) take() ([]*korepb.Page, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	pages := q.pages
	q.pages, q.bytes = nil, 0
	signal(q.taken)
	if q.err != nil {
		signal(q.ready)
	}
	if len(pages) > 0 {
		return pages, nil
	}
	return nil, q.err
}
