// Parked dossiers leave a replica's memory, and are read back for a vehicle that returns or for a whole copy.
#include "replica/replica.h"
#include "replica/stubs.h"

namespace harborline::replica {
namespace {

// What was read stays in memory for this long, so that a whole copy that is asked for again needs no read.
constexpr Duration kAtHandFor = 3s;

}  // namespace

std::optional<ByteView> Replica::fetch(const Key& key) {
  const auto entry = state().find(key);
  if (entry == state().end()) return ByteView{};
  if (!is_stub(key, entry->second)) return entry->second;
  if (reads_.insert(key).second) context_.environment.read({region_, key});
  return std::nullopt;
}

// The keys of the trail are always at hand.
bool Replica::fetch_since(std::optional<Version> base) {
  if (!copy_.has_stubs() || (base && copy_.leads_back_to(std::min(*base, copy_.version())))) return true;
  if (reads_.insert(std::nullopt).second) context_.environment.read({region_});
  return false;
}

void Replica::on_read(const DiskRead& read, Changes found) {
  copy_.fill(std::move(found));
  if (!read.key) shelve_at_ = Instant::max();
  shelve_later();
  if (read.key) {
    const auto entry = state().find(*read.key);
    if (entry != state().end() && is_stub(entry->first, entry->second)) {
      fetch_since(std::nullopt);  // The store checks them all as it reads them, and fails if one is damaged.
    } else {
      reads_.erase(read.key);
    }
    return;
  }
  reads_.clear();
  if (std::exchange(owes_rescue_, false)) send_rescue();
  if (auto* leading = std::get_if<Leading>(&role_)) progress(*leading);
}

void Replica::send_rescue() {
  owes_rescue_ = !fetch_since(std::nullopt);
  if (owes_rescue_ || !has_copy_) return;
  pb::Message message;
  offer_since(std::nullopt, *message.mutable_rescue());
  for (const NodeId member : other_members()) send(member, message);
}

void Replica::shelve_later() {
  if (copy_.has_parked_at_hand()) shelve_at_ = std::min(shelve_at_, context_.now + kAtHandFor);
}

// A disk that has failed may lack the latest of them.
void Replica::shelve() {
  shelve_at_ = Instant::max();
  if (!context_.disk.failure()) copy_.shelve();
}

}  // namespace harborline::replica
