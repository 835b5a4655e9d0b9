package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/store/change"
	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// An administrative change has an ID, issued to one token before its first try, and a subject. Its commit
// point is applyChange, and whatever it does outside the catalog follows from the state that it leaves there.
//
//	open --applyChange--> applied or refused
//
// Invariants:
//   - A change leaves the open state once. Every later try gets the saved answer.
//   - It is applied only while its token exists and no change of its subject with a higher ID is applied.
//   - A caller learns of a refusal only after that is final, whichever node found the reason.
//
// The catalog keeps the answers of the latest retainedChangeCount IDs and refuses older IDs, so every change
// that could supersede an accepted ID is still known.
//
// To add a kind of change, describe it with a changeRequest, run it through applyChange in applyLocked,
// propose it with commitChange, and wrap its route in the gateway's withChangeID.
//
// Descriptions and subjects are replicated state, so their text may change only with the cluster version.
const retainedChangeCount = 1 << 16

// changeRequest is one try of a change.
type changeRequest struct {
	// id is zero for a change that began below cluster version 2, which precedes all that have an ID.
	id uint64
	// description is equal for all tries of one change, and differs between different requests.
	description string
	// subjects are fenced by the change. A later change of the first one supersedes it.
	subjects []string
	// fencesOnError makes a refused change supersede earlier ones too.
	fencesOnError bool
}

func describeDeploy(id uint64, function string) changeRequest {
	return changeRequest{id: id, description: "deploy " + function, subjects: []string{"function/" + function}}
}

func describeRollback(id uint64, key *wire.VersionKey) changeRequest {
	description := fmt.Sprintf("roll back %s to version %x", key.Function, key.Manifest)
	if len(key.Manifest) == 0 {
		description = "roll back " + key.Function
	}
	return changeRequest{id: id, description: description, subjects: []string{"function/" + key.Function}}
}

// describeDeletion also fences a function that does not exist, whose first deploy may be delayed.
func describeDeletion(id uint64, function string) changeRequest {
	return changeRequest{id: id, description: "delete " + function, subjects: []string{"function/" + function, "prewarm/" + function}, fencesOnError: true}
}

func describePrewarm(id uint64, request *wire.PrewarmRequest) changeRequest {
	description := fmt.Sprintf("prewarm %s with concurrency %d, at_unix_ms %d, hold_ms %d", request.Function, request.Concurrency, request.AtUnixMs, request.HoldMs)
	return changeRequest{id: id, description: description, subjects: []string{"prewarm/" + request.Function}}
}

func describeDrain(id uint64, request *wire.SetDrainingRequest) changeRequest {
	return changeRequest{id: id, description: fmt.Sprintf("set draining of %s to %t", request.Name, request.Draining), subjects: []string{"node/" + request.Name}}
}

func (s *state) beginChange(store kv.ReadWriter, tokenID uint64) outcome {
	s.counters.LastChangeId++
	expiredID := s.getLastExpiredChangeID()
	if s.changes.rows[expiredID] != nil {
		s.changes.delete(store, expiredID)
	}
	if s.changeOwners.rows[expiredID] != nil {
		s.changeOwners.delete(store, expiredID)
	}
	if tokenID != 0 {
		s.changeOwners.set(store, s.counters.LastChangeId, &wire.Change{TokenId: tokenID})
	}
	return outcome{changeID: s.counters.LastChangeId}
}

func (s *state) getLastExpiredChangeID() uint64 {
	return s.counters.LastChangeId - min(s.counters.LastChangeId, retainedChangeCount)
}

// checkChangeIDLocked fails for an ID that was not issued, or whose answer is no longer kept.
func (s *state) checkChangeIDLocked(id uint64) error {
	switch {
	case id > s.counters.LastChangeId:
		return newForeignIDError(id)
	case id != 0 && id <= s.getLastExpiredChangeID():
		return status.Errorf(codes.Aborted, "change %d has expired, because %d changes have begun since; it may have taken effect before", id, retainedChangeCount)
	}
	return nil
}

// newForeignIDError does not reveal whether another token has the ID.
func newForeignIDError(id uint64) error {
	return status.Errorf(codes.InvalidArgument, "change ID %d was not issued to this token", id)
}

// checkToken fails if the token of an open change has been revoked. Token IDs are never reused.
func (s *state) checkToken(id uint64) error {
	if tokenID := s.changeOwners.rows[id].GetTokenId(); tokenID != 0 && s.tokens.rows[tokenID] == nil {
		return status.Errorf(codes.Unauthenticated, "token %d was revoked before change %d could take effect", tokenID, id)
	}
	return nil
}

// checkSuperseded fails if a later change has fenced the subject of request.
func (s *state) checkSuperseded(request changeRequest) error {
	for id := s.counters.LastChangeId; id > max(request.id, s.getLastExpiredChangeID()); id-- {
		if later := s.changes.rows[id]; slices.Contains(later.GetFencedSubjects(), request.subjects[0]) {
			return status.Errorf(codes.Aborted, "change %d (%s) is superseded by change %d (%s), which began later", request.id, request.description, id, later.Description)
		}
	}
	return nil
}

// findOutcome returns the answer to a request that must not take effect: a repeat, or one that is too late.
func (s *state) findOutcome(request changeRequest) (result outcome, isDecided bool) {
	if err := s.checkChangeIDLocked(request.id); err != nil {
		return outcome{err: err}, true
	}
	saved, supersededErr := s.changes.rows[request.id], s.checkSuperseded(request)
	switch {
	case saved == nil:
		err := cmp.Or(s.checkToken(request.id), supersededErr)
		return outcome{err: err}, err != nil
	case saved.Description != "" && saved.Description != request.description:
		return outcome{err: status.Errorf(codes.InvalidArgument, "change ID %d was used to %s, so it cannot %s", request.id, saved.Description, request.description)}, true
	}
	return outcome{
		err:     status.Errorf(codes.Code(saved.ErrorCode), "an earlier try of change %d (%s) was refused; make the change again to see the cause", request.id, request.description),
		version: saved.Version, sequence: saved.Sequence, isScheduled: saved.IsScheduled, supersededErr: supersededErr,
	}, true
}

// applyChange calls apply unless request is decided or its proposer has refused it. It saves a refusal too, so
// that a delayed try cannot succeed after the caller has seen another one fail.
func (s *state) applyChange(store kv.ReadWriter, request changeRequest, refusal *wire.Refusal, apply func() outcome) outcome {
	result, isDecided := s.findOutcome(request)
	if isDecided {
		return result
	}
	if result.err = status.Error(codes.Code(refusal.GetCode()), refusal.GetMessage()); result.err == nil {
		result = apply()
	}
	if request.id == 0 {
		return result
	}
	saved := &wire.CatalogChange{
		Description: request.description, ErrorCode: uint32(status.Code(result.err)),
		Version: result.version, Sequence: result.sequence, IsScheduled: result.isScheduled,
	}
	if result.err == nil || request.fencesOnError {
		saved.FencedSubjects = request.subjects
	}
	s.changes.set(store, request.id, saved)
	return result
}

// refuseChange ends an open change whose request a gateway has refused.
func (s *state) refuseChange(store kv.ReadWriter, id uint64, refusal *wire.Refusal) outcome {
	if s.checkChangeIDLocked(id) == nil && s.changes.rows[id] == nil {
		s.changes.set(store, id, &wire.CatalogChange{ErrorCode: refusal.GetCode()})
	}
	return outcome{isApplied: s.isAppliedLocked(id)}
}

func (s *state) isAppliedLocked(id uint64) bool {
	saved := s.changes.rows[id]
	return saved != nil && codes.Code(saved.ErrorCode) == codes.OK
}

func newRefusal(code codes.Code, format string, arguments ...any) *wire.Refusal {
	return &wire.Refusal{Code: uint32(code), Message: fmt.Sprintf(format, arguments...)}
}

func (s catalogServer) BeginChange(ctx context.Context, request *wire.Change) (*wire.Change, error) {
	if request.Id == 0 {
		id, err := s.issueChangeID(ctx, request.TokenId)
		return &wire.Change{Id: id}, err
	}
	if _, err := s.getConfirmedLeader(ctx); err != nil {
		return nil, err
	}
	s.state.mu.RLock()
	defer s.state.mu.RUnlock()
	if err := s.state.checkChangeIDLocked(request.Id); err != nil {
		return nil, err
	}
	if s.state.changeOwners.rows[request.Id].GetTokenId() != request.TokenId {
		return nil, newForeignIDError(request.Id)
	}
	return &wire.Change{Id: request.Id, IsApplied: s.state.isAppliedLocked(request.Id)}, nil
}

func (s catalogServer) RefuseChange(ctx context.Context, refusal *wire.Refusal) (*wire.Change, error) {
	command := &wire.CatalogCommand{Refusal: refusal, Operation: &wire.CatalogCommand_RefuseChange{RefuseChange: &wire.Empty{}}}
	result, err := s.commitChange(ctx, command)
	return &wire.Change{Id: command.ChangeId, IsApplied: result.isApplied}, err
}

func (s *Service) issueChangeID(ctx context.Context, tokenID uint64) (uint64, error) {
	result, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginChange{BeginChange: &wire.Change{TokenId: tokenID}}})
	return result.changeID, err
}

// setChangeID gives command the call's change ID, or a new one if the call has none.
func (s *Service) setChangeID(ctx context.Context, command *wire.CatalogCommand) (err error) {
	if command.ChangeId = change.GetID(ctx); command.ChangeId == 0 {
		command.ChangeId, err = s.issueChangeID(ctx, 0)
	}
	return err
}

// commitChange is commit for an administrative change.
func (s *Service) commitChange(ctx context.Context, command *wire.CatalogCommand) (outcome, error) {
	if err := s.setChangeID(ctx, command); err != nil {
		return outcome{}, err
	}
	return s.commit(ctx, command)
}

// commitFunctionChange is commitAndPropagate for an administrative change.
func (s *Service) commitFunctionChange(ctx context.Context, name string, command *wire.CatalogCommand) (outcome, error) {
	if err := s.setChangeID(ctx, command); err != nil {
		return outcome{}, err
	}
	return s.commitAndPropagate(ctx, name, command)
}
