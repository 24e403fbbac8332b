package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"kore/compare/job"
)

const (
	// transactionTimeout is what Kafka Streams chooses. It is how long a dead writer holds up
	// consumers, but a live one must be able to sit out a broker's death within it.
	transactionTimeout = 10 * time.Second
	// attemptWithin is a last resort: cancelling a commit leaves it in doubt.
	attemptWithin = 2 * transactionTimeout

	// producers take turns, so that each one's last transaction is wound up before its next.
	producers = 256
	priming   = 20 * time.Second
)

// producer has one transaction open at a time.
type producer struct {
	*kgo.Client
}

func (c *Cluster) newProducer(name string) (*producer, error) {
	client, err := c.connect(
		kgo.TransactionalID(name),
		kgo.TransactionTimeout(transactionTimeout),
		kgo.ConcurrentTransactionsBackoff(time.Millisecond),
		kgo.ProducerBatchCompression(kgo.NoCompression()),
		// A transaction's records leave together, and at once.
		kgo.ManualFlushing(),
	)
	return &producer{client}, err
}

// startProducers has them commit as fast as they can for a while, so that the JVMs compile.
func (c *Cluster) startProducers(ctx context.Context) error {
	var starting errgroup.Group
	primed := time.Now().Add(priming)
	for number := range producers {
		starting.Go(func() error {
			p, err := c.newProducer(fmt.Sprint("gateway-", number))
			if err != nil {
				return err
			}
			c.producers <- p
			for err == nil && time.Now().Before(primed) {
				stray := job.Stray(job.DrawMerchant())
				err = c.daemons.Await(ctx, func(ctx context.Context) error { return p.transact(ctx, stray) })
			}
			return err
		})
	}
	return starting.Wait()
}

func (p *producer) transact(ctx context.Context, u *job.Update) error {
	attempt, cancel := context.WithTimeout(ctx, attemptWithin)
	defer cancel()
	err := p.write(attempt, u)
	if err == nil {
		if err = p.EndTransaction(attempt, kgo.TryCommit); err == nil {
			return nil
		}
		if !errors.Is(err, kerr.OperationNotAttempted) && !errors.Is(err, kerr.TransactionAbortable) {
			err = fmt.Errorf("%w: %w", job.ErrInDoubt, err)
		}
	}
	return errors.Join(err, p.renew(ctx))
}

// write leaves a transaction open, with its records replicated.
func (p *producer) write(ctx context.Context, u *job.Update) error {
	if err := p.BeginTransaction(); err != nil {
		return err
	}
	written := kgo.AbortingFirstErrPromise(p.Client)
	for _, record := range []*kgo.Record{
		{Topic: claims, Key: []byte(u.ClaimKey()), Value: u.Claim()},
		{Topic: orders, Key: []byte(u.OrderKey()), Value: u.Status()},
		{Topic: payments, Key: []byte(u.Merchant.Key()), Value: u.Event()},
	} {
		p.Produce(ctx, record, written.Promise())
	}
	if err := p.Flush(ctx); err != nil {
		return err
	}
	return written.Err()
}

// renew recovers from any error. Taking the name again aborts what was open under it.
func (p *producer) renew(ctx context.Context) error {
	fresh, err := kgo.NewClient(p.Opts()...)
	if err != nil {
		return err
	}
	p.Close()
	p.Client = fresh
	ctx, cancel := context.WithTimeout(ctx, attemptWithin)
	defer cancel()
	_, _, err = p.ProducerID(ctx)
	return err
}
