// A copy that is given up may have had more than the region goes on with. Whether it did is never asked: its
// remains go to the leader, which merges them.
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

std::optional<std::set<Key>> Replica::unsure_records() const {
  return version_in(committed_).value_or(Version{}) >= decided_in_ ? std::set<Key>{} : unsure_;
}

void Replica::note_records(const Changes& changes) {
  constexpr std::size_t kMostListed = 64;  // They are in each header until they are committed.
  for (const Change& change : changes) {
    if (change.key.table != Table::kFlag && change.key.table != Table::kClearance) continue;
    unsure_ = unsure_records();
    decided_in_ = copy_.version().record();
    if (unsure_ && unsure_->insert(change.key).second && unsure_->size() > kMostListed) unsure_.reset();
  }
}

// The copy is about to go. The write that erases it stores the first page of the remains.
void Replica::keep_remains(Loss loss, const Changes& kept) {
  const std::vector<Bytes> pages = context_.environment.remains_of(
      {state(), kept, loss != Loss::kNone, unsure_records(), copy_.version().epoch});
  if (pages.empty()) return;
  note("the region has gone on without some of this copy, so its flags and decisions go to the leader");
  later_remains_.insert(later_remains_.begin(), pages.begin(), pages.end());
  turn_to_next_remains();
}

void Replica::turn_to_next_remains() {
  remains_.mutable_content()->append(later_remains_.front().begin(), later_remains_.front().end());
  later_remains_.erase(later_remains_.begin());
  remains_.set_id(context_.environment.random());
  offer_remains_at_ = context_.now;
}

void Replica::offer_remains() {
  offer_remains_at_ = context_.now + kPulse;
  if (is_merged(remains_)) return on_merged(remains_.id());
  pb::Message message;
  *message.mutable_remains() = remains_;
  for (const NodeId member : other_members()) {
    if (!leader_ || member == leader_) send(member, message);
  }
}

bool Replica::is_merged(const pb::Remains& remains) {
  return serving_epoch() && context_.environment.merge(region_, schema::bytes_in(remains.content()));
}

void Replica::on_remains(NodeId from, const pb::Remains& remains) {
  if (!is_merged(remains)) return;
  pb::Message reply;
  reply.set_merged(remains.id());
  send(from, std::move(reply));
}

void Replica::on_merged(std::uint64_t id) {
  if (remains_.content().empty() || id != remains_.id()) return;
  remains_.Clear();
  offer_remains_at_ = Instant::max();
  if (!later_remains_.empty()) turn_to_next_remains();
  if (!context_.disk.failure()) store();
}

}  // namespace harborline::replica
