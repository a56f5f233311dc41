#include "cluster/act_codec.h"

#include <zstd.h>

#include "base/error.h"
#include "schema/message.h"

namespace harborline::cluster {
namespace {

// A pack is unpacked before its signature is checked if names have been dropped from its file. The longest
// names give about 1 MiB.
constexpr std::size_t kMostUnpackedBytes = 16 << 20;

}  // namespace

void write_act(const Act& act, pb::Act& entry) {
  entry.set_version(act.version);
  entry.set_time_us(schema::microseconds_of(act.time));
  entry.set_operator_name(act.operator_name);
  entry.set_kind(act.kind);
  entry.set_subject(act.subject);
  entry.set_detail(act.detail);
  if (act.nameless) entry.set_nameless(raw(*act.nameless));
  entry.clear_sole_members_starts_us();
  for (const Instant start : act.sole_members_starts)
    entry.add_sole_members_starts_us(start.time_since_epoch().count());
}

Act act_in(const pb::Act& entry) {
  Act act{entry.version(),       schema::time_of(entry.time_us()),
          entry.operator_name(), entry.kind(),
          entry.subject(),       entry.detail()};
  for (const std::int64_t start : entry.sole_members_starts_us())
    act.sole_members_starts.emplace_back(Duration{start});
  if (entry.has_nameless()) act.nameless = VehicleId{entry.nameless()};
  return act;
}

Bytes packed(const pb::Cluster& acts) {
  const Bytes plain = schema::serialize(acts);
  Bytes pack(ZSTD_compressBound(plain.size()));
  pack.resize(ZSTD_compress(pack.data(), pack.size(), plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT));
  pack.shrink_to_fit();
  return pack;
}

pb::Cluster unpacked(ByteView pack) {
  const auto size = ZSTD_getFrameContentSize(pack.data(), pack.size());
  Bytes plain(size <= kMostUnpackedBytes ? size : 0);
  const bool is_whole = ZSTD_decompress(plain.data(), plain.size(), pack.data(), pack.size()) == plain.size();
  auto acts = schema::parse<pb::Cluster>(plain);
  if (!is_whole || !acts)
    throw Error("the cluster file's history was written by another version of harborline");
  return std::move(*acts);
}

}  // namespace harborline::cluster
