# A gateway takes a silent holder for a lost one.
s/fn give_up\([^{]*\{\K/
    if event == Event::QueryTimedOut {
        return self.reset_sender(id, event, ResetCause::BackupLost);
    }/;
