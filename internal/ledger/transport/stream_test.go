package transport

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/base/wait"
)

func TestABacklogLeavesBeforeAllOfItIsEncoded(t *testing.T) {
	s := &stream{transport: New(Config{}), wake: wait.NewSignal()}
	const messages = 40
	for i, data := uint64(0), make([]byte, pieceBytes/4); i < messages; i++ {
		s.push((&pair{}).message(pb.MsgApp, i, data))
	}
	body := s.newBody()
	defer body.Close()
	in := &decoder{in: body}
	for i := range uint64(messages + 1) {
		if env, err := in.next(); err != nil || env.Raft.GetIndex() != i {
			t.Fatalf("message %d came as number %d, %v", i, env.Raft.GetIndex(), err)
		} else if ahead := body.buf.Len(); ahead > 2*pieceBytes {
			t.Fatalf("%d bytes were encoded ahead of message %d", ahead, i)
		}
		if i == 0 {
			s.push((&pair{}).message(pb.MsgApp, messages, nil)) // It must not overtake the backlog.
		}
	}
}
