package kore

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

const (
	pipelineOpening = "\x00kore1"
	tailOpening     = "\x01tail1"
	loginOpening    = "\x03login1"

	messageBytesMax = 16 << 20
	// elementsMax is the most parts and headers that a node decodes. More close the connection.
	elementsMax = 270_336
	// tokenBytesMax is several times the length of any token.
	tokenBytesMax = 1 << 10

	// loginTimeout covers TLS and the login. A node is slow at both when all its clients connect.
	loginTimeout = 10 * time.Second
)

// dial opens a connection and logs in. The destination is nil for a seed, where any node will do. A
// refused login is a *NotAttemptedError. The opening is sent last.
func (c *Config) dial(ctx context.Context, address string, destination, opening []byte) (net.Conn, error) {
	ips, err := resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	return c.dialAt(ctx, address, ips, destination, opening)
}

// dialAt is like dial, for a host whose IP addresses are known.
func (c *Config) dialAt(ctx context.Context, address string, ips []string, destination, opening []byte) (net.Conn, error) {
	tcp, err := connectAny(ctx, address, ips)
	if err != nil {
		return nil, err
	}
	return c.logIn(ctx, tcp, address, destination, opening)
}

// logIn opens a connection on a socket that leads to the node at the address. A failure closes the socket.
func (c *Config) logIn(ctx context.Context, tcp net.Conn, address string, destination, opening []byte) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { tcp.Close() })
	socket, err := c.open(tcp, address, destination, opening)
	if !stop() {
		return nil, ctx.Err()
	}
	if err != nil {
		tcp.Close()
		return nil, err
	}
	return socket, nil
}

func (c *Config) open(tcp net.Conn, address string, destination, opening []byte) (net.Conn, error) {
	if c.credentials.tls == nil {
		_, err := tcp.Write(append(destination, opening...))
		return tcp, err
	}
	settings := c.credentials.tls()
	settings.NextProtos, settings.DynamicRecordSizingDisabled = nil, true
	if settings.ServerName == "" {
		settings.ServerName, _, _ = net.SplitHostPort(address)
	}
	socket := tlsSocket{tls.Client(tcp, settings)}
	if _, err := socket.Write(appendLogin(destination, c.credentials.token())); err != nil {
		return nil, err
	}
	var response korepb.CallResponse
	if err := readMessage(socket, &response); err != nil {
		return nil, err
	}
	if refusal := response.GetNotAttempted(); refusal != nil {
		return nil, refusalFrom(refusal)
	}
	_, err := socket.Write(opening)
	return socket, err
}

// tlsSocket closes without TLS's closing alert, whose write could wait for a frozen node. Every
// message is framed, so none can be truncated unnoticed.
type tlsSocket struct{ *tls.Conn }

func (s tlsSocket) Close() error { return s.NetConn().Close() }

func encodeDestination(cluster uint64, node uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{2}, cluster), node)
}

func appendLogin(out []byte, token string) []byte {
	token = token[:min(len(token), tokenBytesMax)]
	out = binary.BigEndian.AppendUint16(append(out, loginOpening...), uint16(len(token)))
	return append(out, token...)
}

func appendFrame(out []byte, message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(out, uint32(proto.Size(message))), message)
}

var errFrameTooLarge = errors.New("the peer sent a message over 16 MiB, so it may not be a Kore node, or may need TLS")

// readFrame returns the next message in memory of its own.
func readFrame(r io.Reader) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > messageBytesMax {
		return nil, errFrameTooLarge
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(r, frame)
	return frame, err
}

// borrowFrame returns the next message. Its bytes are valid only until the next read.
func borrowFrame(r *bufio.Reader) ([]byte, error) {
	length, err := r.Peek(4)
	if err != nil {
		return nil, err
	}
	whole := 4 + int64(binary.BigEndian.Uint32(length))
	if whole > int64(r.Size()) {
		return readFrame(r)
	}
	frame, err := r.Peek(int(whole))
	if err != nil {
		return nil, err
	}
	_, err = r.Discard(len(frame))
	return frame[4:], err
}

func readMessage(r io.Reader, message proto.Message) error {
	frame, err := readFrame(r)
	if err != nil {
		return err
	}
	return proto.Unmarshal(frame, message)
}
