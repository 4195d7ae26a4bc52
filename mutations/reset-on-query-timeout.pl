# A gateway takes a silent holder for a lost one.
s/fn fail_recovery\([^{]*\{\K/
    if event == Event::QueryTimedOut {
        return self.reset_sender(id, event, ResetCause::BackupLost);
    }/;
