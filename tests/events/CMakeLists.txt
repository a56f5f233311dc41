harborline_test(events hl_events)
