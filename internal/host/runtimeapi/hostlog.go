package runtimeapi

// SetNoticeSource makes the session append the lines that takeNotices returns to the function's output, whenever an invocation or the
// initialization ends. takeNotices must neither block nor call the session.
func (s *Session) SetNoticeSource(takeNotices func() []byte) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.log.takeNotices = takeNotices
}

func (l *logTail) appendNoticesLocked() {
	if l.takeNotices == nil {
		return
	}
	notices := l.takeNotices()
	if len(notices) == 0 {
		return
	}
	if len(l.tail) > 0 && l.tail[len(l.tail)-1] != '\n' {
		notices = append([]byte{'\n'}, notices...)
	}
	l.appendLocked(notices)
}
