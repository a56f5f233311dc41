#pragma once

#include "host/feed.h"
#include "replica/registers.h"

namespace harborline::host {

// A RecordPage, or why there is none. It keeps nothing between one page and the next.
ReplyBody read_page(replica::Registers& registers, const AskRecords& question, Instant now);

}  // namespace harborline::host
