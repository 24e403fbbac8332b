package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"kore/compare/job"
)

const (
	// attemptWithin is for requests that a dead leader took with it. The server would wait longer.
	attemptWithin = time.Second

	events, balances = "payments/", "balance/"
)

// clients are shared by all updates, each of which is a call of its own. More were slower.
const clients = 2

type store struct {
	cluster           *Cluster
	writers, watchers []*clientv3.Client
}

// Open has writers go straight to the leader, and leaves the watchers to the followers.
func (c *Cluster) Open(ctx context.Context) (job.Store, error) {
	if err := c.renew(ctx); err != nil {
		return nil, err
	}
	writers, err1 := connectMany(clients, c.addresses[c.leader])
	watchers, err2 := connectMany(job.Groups, c.followers()...)
	return &store{c, writers, watchers}, errors.Join(err1, err2)
}

func connectMany(count int, addresses ...string) (all []*clientv3.Client, err error) {
	all = make([]*clientv3.Client, count)
	for i := 0; i < count && err == nil; i++ {
		all[i], err = connect(addresses...)
	}
	return all, err
}

func (s *store) Apply(ctx context.Context, u *job.Update) error {
	ctx, cancel := context.WithTimeout(ctx, attemptWithin)
	defer cancel()
	client := s.writers[rand.N(clients)]
	found, err := read(ctx, client, u)
	for err == nil {
		var landed bool
		if landed, err = u.Landed(found.status.Value); landed || err != nil {
			break
		}
		// etcd cannot add, so a balance is compared and set. A loser is told the new one at once.
		var answer *clientv3.TxnResponse
		if answer, err = batch(client.Txn(ctx), u, found).Commit(); err != nil || answer.Succeeded {
			break
		}
		found = readingOf(answer)
	}
	return err
}

// reading has revision zero for a key that is absent, which is how a Txn asks for absence.
type reading struct{ status, balance *mvccpb.KeyValue }

func gets(u *job.Update) []clientv3.Op {
	if u.Amount == 0 {
		return []clientv3.Op{clientv3.OpGet(u.OrderKey())}
	}
	return []clientv3.Op{clientv3.OpGet(u.OrderKey()), clientv3.OpGet(balances + u.Merchant.Key())}
}

// read is linearizable, and does not go through the log.
func read(ctx context.Context, client *clientv3.Client, u *job.Update) (reading, error) {
	answer, err := client.Txn(ctx).Then(gets(u)...).Commit()
	if err != nil {
		return reading{}, err
	}
	return readingOf(answer), nil
}

func readingOf(answer *clientv3.TxnResponse) reading {
	found := [2]*mvccpb.KeyValue{{}, {}}
	for i, get := range answer.Responses {
		copy(found[i:], get.GetResponseRange().Kvs)
	}
	return reading{found[0], found[1]}
}

func batch(txn clientv3.Txn, u *job.Update, found reading) clientv3.Txn {
	var conditions []clientv3.Cmp
	var puts []clientv3.Op
	swap := func(key string, revision int64, value string) {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
		puts = append(puts, clientv3.OpPut(key, value))
	}
	swap(u.ClaimKey(), 0, string(u.Claim()))
	swap(u.OrderKey(), found.status.ModRevision, string(u.Status()))
	if u.Amount != 0 {
		swap(balances+u.Merchant.Key(), found.balance.ModRevision, fmt.Sprint(amount(found.balance)+u.Amount))
	}
	event := clientv3.OpPut(fmt.Sprintf("%s%08x/%s", events, u.Number, u.Merchant.Key()), string(u.Event()))
	return txn.If(conditions...).Then(append(puts, event)...).Else(gets(u)...)
}

// amount is zero for a balance that is absent. One that is garbled fails the audit.
func amount(balance *mvccpb.KeyValue) int64 {
	amount, _ := strconv.ParseInt(string(balance.Value), 10, 64)
	return amount
}

func (s *store) Consumers() (all []job.Consumer) {
	for _, client := range s.watchers {
		all = append(all, func(ctx context.Context, deliver func([]byte)) error {
			for news := range client.Watch(ctx, events, clientv3.WithPrefix(), clientv3.WithRev(1)) {
				for _, event := range news.Events {
					deliver(event.Kv.Value)
				}
			}
			return errors.New("the watch ended")
		})
	}
	return all
}

func (s *store) Contents(ctx context.Context) (job.Contents, error) {
	contents := job.Contents{Statuses: map[string][]byte{}, Balances: map[string]int64{}}
	all := func(prefix string) clientv3.Op { return clientv3.OpGet(prefix, clientv3.WithPrefix()) }
	answer, err := s.watchers[0].Txn(ctx).Then(all(job.Orders), all(balances)).Commit()
	if err != nil {
		return contents, err
	}
	for _, status := range answer.Responses[0].GetResponseRange().Kvs {
		contents.Statuses[string(status.Key)] = status.Value
	}
	for _, balance := range answer.Responses[1].GetResponseRange().Kvs {
		contents.Balances[strings.TrimPrefix(string(balance.Key), balances)] = amount(balance)
	}
	return contents, nil
}

// KillWriter dies between its read and its Txn. A Txn is one request, so there is no later moment.
func (s *store) KillWriter(ctx context.Context, u *job.Update) error {
	client, err := connect(s.cluster.addresses...)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = read(ctx, client, u)
	return err
}

func (s *store) KillLeader(context.Context) error {
	s.cluster.daemons[s.cluster.leader].Kill()
	for _, client := range s.writers {
		client.SetEndpoints(s.cluster.followers()...)
	}
	return nil
}

func (s *store) Close() {
	for _, client := range slices.Concat(s.writers, s.watchers) {
		client.Close()
	}
}
