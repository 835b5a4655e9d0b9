package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/kv"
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
// An ID expires, and is refused from then on, when its own token has begun too many later changes, so no token
// affects the changes of another. The last applied change of each subject is kept for ever, as its fence.
//
// To add a kind of change, describe it with a changeRequest, run it through applyChange in applyLocked,
// propose it with commitChange, and wrap its route in the gateway's withChangeID.
//
// Descriptions and subjects are replicated state, so their text may change only with the cluster version.
const (
	// retainedChangeCount applies to the administrator's tokens together, and retainedScopedChangeCount to each other one.
	retainedChangeCount       = 1 << 16
	retainedScopedChangeCount = 1 << 10
)

// changeRequest is one try of a change.
type changeRequest struct {
	// id is zero for a change that began below cluster version 2, which precedes all that have an ID.
	id uint64
	// description is equal for all tries of one change, and differs between different requests.
	description string
	// hash stands for the part of the request that description leaves out. It is empty in the commands of earlier releases.
	hash []byte
	// subjects are fenced by the change. A later change of the first one supersedes it, and with checksAllSubjects of any.
	subjects          []string
	checksAllSubjects bool
	// fencesOnError makes a refused change supersede earlier ones too.
	fencesOnError bool
}

func describeDeploy(id uint64, function string, hash []byte) changeRequest {
	return changeRequest{id: id, description: "deploy " + function, hash: hash, subjects: []string{"function/" + function}}
}

func describeRollback(id uint64, key *wire.VersionKey) changeRequest {
	description := fmt.Sprintf("roll back %s to version %x", key.Function, key.Manifest)
	if len(key.Manifest) == 0 {
		description = "roll back " + key.Function
	}
	return changeRequest{id: id, description: description, hash: key.ReplacedManifest, subjects: []string{"function/" + key.Function}}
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
	description := fmt.Sprintf("set draining of %s to %t", request.Name, request.Draining)
	if request.IsDiskLost {
		description += " with disk_lost"
	}
	return changeRequest{id: id, description: description, subjects: []string{"node/" + request.Name}}
}

func (s *state) issueChange(store kv.ReadWriter, request *wire.Change, unixMs int64) outcome {
	if !s.counters.HasIssuedChange {
		s.adoptEarlierChanges(store)
	}
	if id := s.findKeyedChange(store, request); id != 0 {
		return outcome{changeID: id}
	}
	s.skipIDsOfOtherRestores(unixMs)
	s.counters.LastChangeId++
	s.changeOwners.set(store, s.counters.LastChangeId, request)
	owner, maxCount := s.getOwner(s.counters.LastChangeId), retainedScopedChangeCount
	if owner == 0 {
		maxCount = retainedChangeCount
	}
	s.indexChange(s.counters.LastChangeId)
	ids := s.changeIDs[owner]
	for ; len(ids) > maxCount; ids = ids[1:] {
		delete(s.keyedChangeIDs, getRequestKey(s.changeOwners.rows[ids[0]]))
		s.changeOwners.delete(store, ids[0])
		s.deleteChangeIfUnused(store, ids[0])
	}
	s.changeIDs[owner] = ids
	return outcome{changeID: s.counters.LastChangeId}
}

// getOwner returns the key of an ID in changeIDs. The IDs of a revoked token pass to the administrator.
func (s *state) getOwner(id uint64) (tokenID uint64) {
	return s.tokens.rows[s.changeOwners.rows[id].TokenId].GetId()
}

func (s *state) isExpired(id uint64) bool {
	if !s.counters.HasIssuedChange {
		return id != 0 && id <= s.getLastExpiredChangeID()
	}
	return s.changeOwners.rows[id] == nil
}

func (s *state) deleteChangeIfUnused(store kv.ReadWriter, id uint64) {
	if s.changes.rows[id] != nil && s.isExpired(id) && !slices.ContainsFunc(s.changes.rows[id].GetFencedSubjects(), func(subject string) bool { return s.fences[subject] == id }) {
		s.changes.delete(store, id)
	}
}

// checkChangeIDLocked fails for an ID that was not issued, or whose answer is no longer kept.
func (s *state) checkChangeIDLocked(id uint64) error {
	switch {
	case id > s.counters.LastChangeId:
		return newForeignIDError(id)
	case s.isExpired(id):
		return status.Errorf(codes.Aborted, "change %d has expired, because its token has begun too many changes since; it may have taken effect before", id)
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
func (s *state) checkSuperseded(request changeRequest) (err error) {
	if !request.checksAllSubjects {
		return s.checkFence(request, request.subjects[0])
	}
	for _, subject := range request.subjects {
		err = cmp.Or(err, s.checkFence(request, subject))
	}
	return err
}

func (s *state) checkFence(request changeRequest, subject string) error {
	id := s.fences[subject]
	switch fence, arrivalUnixNs := s.changes.rows[id], s.changeOwners.rows[request.id].GetArrivalUnixNs(); {
	case id > request.id:
		return status.Errorf(codes.Aborted, "change %d (%s) is superseded by change %d (%s), which began later", request.id, request.description, id, fence.GetDescription())
	case id < request.id && arrivalUnixNs != 0 && fence.GetRequestedUnixNs() > arrivalUnixNs:
		return status.Errorf(codes.Aborted, "change %d (%s) was delayed in its gateway, and change %d (%s) may have begun later; if it should still take effect, make it again",
			request.id, request.description, id, fence.GetDescription())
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
	case len(saved.RequestHash) > 0 && !bytes.Equal(saved.RequestHash, request.hash):
		return outcome{err: status.Errorf(codes.InvalidArgument, "change ID %d was used to %s with other settings or another package", request.id, saved.Description)}, true
	}
	return outcome{
		err:     status.Errorf(codes.Code(saved.ErrorCode), "an earlier try of change %d (%s) was refused; make the change again to see the cause", request.id, request.description),
		version: saved.Version, sequence: saved.Sequence, isScheduled: saved.IsScheduled, supersededErr: supersededErr,
		answer: saved.Answer, publishedNumber: saved.PublishedNumber,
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
		Version: result.version, Sequence: result.sequence, IsScheduled: result.isScheduled, Answer: result.answer, PublishedNumber: result.publishedNumber,
		RequestHash: request.hash, RequestedUnixNs: s.changeOwners.rows[request.id].GetRequestedUnixNs(),
	}
	if result.err == nil || request.fencesOnError {
		saved.FencedSubjects = request.subjects
	}
	s.changes.set(store, request.id, saved)
	for _, subject := range saved.FencedSubjects {
		if previousID := s.fences[subject]; previousID < request.id {
			s.fences[subject] = request.id
			s.deleteChangeIfUnused(store, previousID)
		}
	}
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

func (s server) BeginChange(ctx context.Context, request *wire.Change) (*wire.Change, error) {
	if request.Id == 0 {
		id, err := s.issueChangeID(ctx, request)
		return &wire.Change{Id: id}, err
	}
	if err := s.endEarlierRules(ctx); err != nil {
		return nil, err
	}
	response := &wire.Change{Id: request.Id}
	return response, s.readLatestState(ctx, func(state *state) error {
		err := state.checkChangeIDLocked(request.Id)
		if err == nil && state.changeOwners.rows[request.Id].GetTokenId() != request.TokenId {
			return newForeignIDError(request.Id)
		}
		response.IsApplied, response.PublishedNumber = state.isAppliedLocked(request.Id), state.changes.rows[request.Id].GetPublishedNumber()
		response.IsEdit = strings.HasPrefix(state.changes.rows[request.Id].GetDescription(), editDescriptionPrefix)
		return err
	})
}

func (s server) RefuseChange(ctx context.Context, refusal *wire.Refusal) (*wire.Change, error) {
	command := &wire.CatalogCommand{Refusal: refusal, Operation: &wire.CatalogCommand_RefuseChange{RefuseChange: &wire.Empty{}}}
	result, err := s.commitChange(ctx, command)
	return &wire.Change{Id: command.ChangeId, IsApplied: result.isApplied}, err
}

func (s *Service) issueChangeID(ctx context.Context, request *wire.Change) (uint64, error) {
	result, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_IssueChange{IssueChange: request}})
	return result.changeID, err
}

// setChangeID gives command the call's change ID, or a new one if the call has none.
func (s *Service) setChangeID(ctx context.Context, command *wire.CatalogCommand) (err error) {
	if command.ChangeId = change.GetID(ctx); command.ChangeId == 0 {
		command.ChangeId, err = s.issueChangeID(ctx, &wire.Change{})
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
