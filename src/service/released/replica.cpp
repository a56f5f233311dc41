#include "released/replica.h"

#include "base/codec.h"
#include "replica/messages.h"

namespace harborline::released {
namespace {

struct ReleasedHeader {
  std::uint8_t format = 0;
  Epoch promise{};
  std::optional<std::pair<Epoch, std::uint64_t>> version;
  std::uint64_t generation = 0;
  std::vector<std::pair<NodeId, std::uint64_t>> seats;
  std::optional<std::pair<std::optional<NodeId>, std::optional<NodeId>>> leaving_and_joining;

  void fields(auto& io) { io(format, promise, version, generation, seats, leaving_and_joining); }
};

struct ReleasedVouch : replica::VouchRecord {
  void fields(auto& io) { io(time, by, reason, disk, epoch, sequence, given_up); }
};

}  // namespace

// It begins with a byte that no protobuf message can.
void convert_header(Bytes& bytes) {
  const auto old = decode<ReleasedHeader>(bytes);
  if (!old || old->format != 1) return;
  replica::Membership membership{{old->generation}};
  for (const auto& [node, since] : old->seats) membership.roster.nodes.push_back(node);
  if (old->leaving_and_joining) {
    const auto [leaving, joining] = *old->leaving_and_joining;
    membership.next = membership.roster.nodes;
    std::erase(membership.next, leaving);
    if (joining) membership.next.push_back(*joining);
  }
  replica::pb::Header header;
  header.set_promise(raw(old->promise));
  if (old->version) replica::write({old->version->first, old->version->second}, *header.mutable_version());
  write(membership, *header.mutable_membership());
  bytes = schema::serialize(header);
}

void convert_vouch(Bytes& bytes) {
  if (replica::read_vouch(bytes)) return;
  if (const auto old = decode<ReleasedVouch>(bytes)) bytes = replica::stored(*old);
}

}  // namespace harborline::released
