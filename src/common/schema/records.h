// Between the model's records and their messages.
#pragma once

#include "model/evidence.h"
#include "schema/message.h"
#include "schema/records.pb.h"

namespace harborline::schema {

pb::Stamp to_message(const Stamp& stamp);
pb::Flag to_message(const FlagRecord& flag);
pb::FlagEvent to_message(const FlagEvent& event);
pb::FlagEvidence to_message(const FlagEvidence& evidence);
pb::Record to_feed_message(const Record& record);

Stamp from_message(const pb::Stamp& message);
FlagRecord from_message(const pb::Flag& message);
FlagEvent from_message(const pb::FlagEvent& message);
FlagEvidence from_message(const pb::FlagEvidence& message);
// Nothing for a damaged record, or one of a type that this version does not know.
std::optional<Record> from_message(const pb::Record& message);

}  // namespace harborline::schema
