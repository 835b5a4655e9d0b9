package journal

import (
	"slices"
	"time"
)

// A timer that has begun before a call expires at a higher age of that call if the steps in between are faster than they were.
// This file measures by how much a run is ahead of a recorded one, and slows its answers down to the recorded ones.

// The indexes of stepTimes are stored state.
const (
	// callStep is the time with an open call. localStep is the other time after the start, an answer or a closure.
	callStep = iota
	localStep
	// coldStep is the part of localStep before a sandbox's first call. An SDK loads in it, after the call's timer has begun.
	coldStep
	// The other time after a write has one of writeStepCount indexes, by the write's fingerprint.
	firstWriteStep
	writeStepCount = 6
	// The time since the last write of each such index follows, so that a slower query does not hide a later, faster one.
	firstSinceWrite = firstWriteStep + writeStepCount
)

// stepTimes divides the time of a run by what has preceded it, so that a slow start or a handshake does not hide a faster query.
type stepTimes [firstSinceWrite + writeStepCount]time.Duration

func (w Write) getStepIndex() int { return firstWriteStep + int(w.getFingerprint()%writeStepCount) }

func (s stepTimes) encode() []uint32 {
	encoded := make([]uint32, len(s))
	for index, duration := range s {
		encoded[index] = toMilliseconds(duration)
	}
	return encoded
}

type timeline struct {
	// steps holds this run's time up to stepsAt. The time since belongs to stepIndex, unless a call is open.
	steps     stepTimes
	stepsAt   time.Time
	stepIndex int
	// pacedTime is the callStep time up to which recorded answers wait for their recorded ages. It is zero until a restart needs that.
	pacedTime time.Duration
}

// advanceSteps precedes each change of stepIndex or of the open calls.
func (j *Journal) advanceSteps(now time.Time) {
	if j.stepsAt.IsZero() {
		j.stepsAt, j.stepIndex = j.StartedAt, localStep
	}
	index := j.stepIndex
	if slices.ContainsFunc(j.unsettled, (*Call).isOpen) {
		index = callStep
	}
	for step := firstSinceWrite; step < len(j.steps); step++ {
		if j.steps[step] > 0 {
			j.steps[step] += now.Sub(j.stepsAt)
		}
	}
	j.steps[index], j.stepsAt = j.steps[index]+now.Sub(j.stepsAt), now
}

// beginWriteStep follows advanceSteps.
func (t *timeline) beginWriteStep(write Write) {
	t.stepIndex = write.getStepIndex()
	t.steps[t.stepIndex+writeStepCount] = time.Nanosecond // Zero means no such write.
}

// measureLead returns by how much the steps before call may have been faster than in the run that has recorded the output at
// index, when call was age old. callLead is the part of it that pacing can remove.
func (j *Journal) measureLead(call *Call, index int, age time.Duration) (lead, callLead time.Duration) {
	entry := j.entries[index]
	if len(entry.StepMs) != len(call.startSteps) {
		return max(0, toDuration(entry.ElapsedMs)-age), 0
	}
	for step, ownTime := range call.startSteps[:firstSinceWrite] {
		if step == callStep && entry.GetCall() != nil { // The entry has the steps before the later call.
			ownTime += age
		} else if step == coldStep { // This run may have lost as much before that timer began.
			ownTime = max(0, toDuration(entry.StepMs[localStep])-call.startSteps[localStep])
		}
		if lead += max(0, toDuration(entry.StepMs[step])-ownTime); step == callStep {
			callLead = lead
		}
	}
	for step := firstSinceWrite; step < len(call.startSteps); step++ {
		ownTime := call.startSteps[step]
		if entry.GetCall() != nil {
			ownTime += age
		}
		if call.startSteps[step] > 0 {
			lead = max(lead, toDuration(entry.StepMs[step])-ownTime)
		}
	}
	return lead, callLead
}

// measureLag returns how much longer than the run that has recorded the write at index this one has waited for the network before call.
func (j *Journal) measureLag(call *Call, index int) (lag time.Duration) {
	recorded := j.entries[index].StepMs
	for step := firstWriteStep; step < min(len(recorded), firstSinceWrite); step++ {
		lag += call.startSteps[step] - toDuration(recorded[step])
	}
	return lag
}

// enablePacing reports whether that has changed anything.
func (j *Journal) enablePacing() bool {
	if j.pacedTime > 0 {
		return false
	}
	for _, entry := range j.entries {
		if len(entry.StepMs) > 0 {
			j.pacedTime = max(j.pacedTime, toDuration(entry.StepMs[callStep]))
		}
	}
	return j.pacedTime > 0
}

// getPacingDelay requires that call is open.
func (j *Journal) getPacingDelay(call *Call, now time.Time) time.Duration {
	j.advanceSteps(now)
	return min(call.answerAge-now.Sub(call.startedAt), j.pacedTime-j.steps[callStep])
}
