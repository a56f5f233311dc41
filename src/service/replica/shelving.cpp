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
  use_own_slices();
  complete_rescue();
  if (std::exchange(owes_rescue_, false)) send_rescue();
  if (auto* leading = std::get_if<Leading>(&role_)) progress(*leading);
}

// A disk that hangs never answers the read, and the others may well have the same parked dossiers.
void Replica::send_rescue() {
  owes_rescue_ = !fetch_since(std::nullopt);
  if (!has_copy_) return;
  for (const NodeId member : other_members()) {
    pb::Message message;
    offer_since(std::nullopt, member,
                owes_rescue_ ? *message.mutable_partial_rescue() : *message.mutable_rescue());
    send(member, std::move(message));
  }
}

void Replica::on_partial_rescue(const pb::Patch& patch) {
  if (!partial_rescue_ || version_in(patch) > version_in(*partial_rescue_)) partial_rescue_ = patch;
  if (fetch_since(std::nullopt)) complete_rescue();
}

void Replica::complete_rescue() {
  std::optional<pb::Patch> patch = std::exchange(partial_rescue_, std::nullopt);
  const std::optional<Changes> changes = patch ? unpack_changes(patch->changes()) : std::nullopt;
  if (!patch || !changes) return;
  patch->clear_changes();
  for (const auto& [key, sent] : *changes) {
    const Bytes* value = sent ? &*sent : nullptr;
    if (value != nullptr && is_stub(key, *value)) {
      const auto own = state().find(key);
      if (own == state().end() || stub_of(own->second) != *value) return;
      value = &own->second;
    }
    pack_change(key, value, *patch->mutable_changes());
  }
  on_rescue(*patch);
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
