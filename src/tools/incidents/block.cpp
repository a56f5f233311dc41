#include "incidents/block.h"

#include <absl/container/flat_hash_set.h>
#include <zstd.h>

#include <map>

#include "base/error.h"
#include "wire/report_codec.h"
#include "wire/request_delta.h"
#include "wire/scene_codec.h"

namespace harborline::incidents {
namespace {

constexpr std::size_t kMostBlockBytes = std::size_t{1} << 30;

struct SendersReports {
  RecordedReport sender;
  std::vector<Duration> delays;  // From each one's date to its arrival.
  std::vector<Bytes> reports;

  void fields(auto& io) {
    io(sender.vehicle, sender.group, sender.make, sender.station, sender.thinned, delays, reports);
  }
};

// What few senders have.
struct SendersTerms {
  SensorProfile profile;
  std::vector<std::uint32_t> partial_sectors;  // Which of its reports have one, in rising order.
  std::vector<Ground> grounds;                 // Of those.
  std::vector<std::uint32_t> cut_lists;        // Which are cut short.

  bool operator==(const SendersTerms&) const = default;
  void fields(auto& io) { io(profile, partial_sectors, grounds, cut_lists); }
};

// Release 0.6.0 would take an unbound sender for a vehicle, so those are here.
struct Annex {
  std::vector<SendersTerms> terms;  // Of the block's senders, and then of the unbound.
  std::vector<SendersReports> unbound;

  void fields(auto& io) { io(terms, unbound); }
};

struct PackedScene {
  Bytes frame;
  bool stale = false;
  std::vector<Contributor> vehicles;

  void fields(auto& io) { io(frame, stale, vehicles); }
};

struct PackedScenes {
  std::vector<std::string> names;
  std::vector<std::vector<PackedScene>> by_segment;

  void fields(auto& io) { io(names, by_segment); }
};

void require(bool is_sound) {
  if (!is_sound) throw Error("a block of the archive is damaged");
}

Bytes squeezed(const auto& value) {
  const Bytes plain = encode(value);
  Bytes block(ZSTD_compressBound(plain.size()));
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> coder(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_checksumFlag, 1);
  block.resize(ZSTD_compress2(coder.get(), block.data(), block.size(), plain.data(), plain.size()));
  return block;
}

template <class T>
T unsqueezed(ByteView block) {
  const auto size = ZSTD_getFrameContentSize(block.data(), block.size());
  require(size <= kMostBlockBytes);
  Bytes plain(size);
  require(ZSTD_decompress(plain.data(), plain.size(), block.data(), block.size()) == size);
  std::optional<T> value = decode<T>(plain);
  require(value.has_value());
  return std::move(value).value_or(T{});
}

// It goes in a frame that zstd skips, so that release 0.6.0 reads the block too.
void append_annex(ByteView annex, Bytes& block) {
  const Bytes head =
      encode(std::pair<std::uint32_t, std::uint32_t>(ZSTD_MAGIC_SKIPPABLE_START, annex.size()));
  block.insert(block.end(), head.begin(), head.end());
  block.insert(block.end(), annex.begin(), annex.end());
}

// Of a block that is sound. Empty if it has none.
ByteView annex_of(ByteView block) {
  const std::size_t start =
      ZSTD_findFrameCompressedSize(block.data(), block.size()) + 2 * sizeof(std::uint32_t);
  return block.subspan(std::min(start, block.size()));
}

// A delta is between two requests, so each report is given this empty one.
Bytes empty_head() {
  Bytes head;
  Writer writer(head);
  wire::Request().head_fields(writer);
  return head;
}

}  // namespace

Bytes pack_reports(std::span<const RecordedReport> reports) {
  using Sender = std::tuple<bool, std::string_view, std::string_view, std::string_view, Station, bool, Bytes>;
  std::map<Sender, std::vector<const RecordedReport*>> by_sender;
  for (const RecordedReport& one : reports)
    by_sender[{one.is_unbound, one.vehicle, one.group, one.make, one.station, one.thinned,
               encode(one.profile)}]
        .push_back(&one);
  std::vector<SendersReports> senders;
  Annex annex;
  for (const auto& [sender, own] : by_sender) {
    SendersReports& entry =
        (own.front()->is_unbound ? annex.unbound : senders).emplace_back(SendersReports{*own.front()});
    SendersTerms& terms =
        annex.terms.emplace_back(SendersTerms{entry.sender.profile.value_or(SensorProfile{})});
    Bytes last;
    for (const RecordedReport* one : own) {
      const auto index = static_cast<std::uint32_t>(entry.reports.size());
      if (one->report.is_cut_short) terms.cut_lists.push_back(index);
      if (one->report.sector_is_partial) {
        terms.partial_sectors.push_back(index);
        terms.grounds.push_back(one->report.ground);
      }
      Bytes request = empty_head();
      wire::write_report(one->report, request);
      entry.delays.push_back(one->arrives - one->report.measured);
      if (last.empty()) {
        entry.reports.push_back(request);
      } else {
        wire::write_request_delta(last, request, entry.reports.emplace_back());
      }
      last = std::move(request);
    }
  }
  Bytes block = squeezed(senders);
  if (!annex.unbound.empty() || std::ranges::count(annex.terms, SendersTerms{}) < std::ssize(annex.terms))
    append_annex(squeezed(annex), block);
  return block;
}

void unpack_reports(ByteView block, std::vector<RecordedReport>& out) {
  const std::size_t head_bytes = empty_head().size();
  auto senders = unsqueezed<std::vector<SendersReports>>(block);
  Annex annex = annex_of(block).empty() ? Annex{} : unsqueezed<Annex>(annex_of(block));
  for (SendersReports& entry : annex.unbound) senders.emplace_back(std::move(entry)).sender.is_unbound = true;
  annex.terms.resize(senders.size());
  for (std::size_t sender = 0; sender < senders.size(); ++sender) {
    const SendersReports& entry = senders[sender];
    const SendersTerms& terms = annex.terms[sender];
    require(entry.delays.size() == entry.reports.size());
    auto ground = terms.grounds.begin();
    Bytes last;
    for (std::size_t index = 0; index < entry.reports.size(); ++index) {
      Bytes request = index == 0 ? entry.reports[0] : Bytes{};
      require(index == 0 || wire::read_request_delta(last, entry.reports[index], request));
      RecordedReport& one = out.emplace_back(entry.sender);
      require(request.size() > head_bytes &&
              wire::read_report(ByteView(request).subspan(head_bytes), one.report));
      one.profile = terms.profile;
      one.report.sector_is_partial = std::ranges::binary_search(terms.partial_sectors, index);
      if (one.report.sector_is_partial && ground != terms.grounds.end()) one.report.ground = *ground++;
      one.report.is_cut_short = std::ranges::binary_search(terms.cut_lists, index);
      one.arrives = one.report.measured + entry.delays[index];
      last = std::move(request);
    }
  }
}

Bytes pack_scenes(std::span<const SceneRecord> scenes, const std::function<std::string(VehicleId)>& name_of) {
  std::map<SegmentId, std::pair<wire::SceneEncoder, std::vector<PackedScene>>> by_segment;
  absl::flat_hash_set<VehicleId> named;
  PackedScenes packed;
  for (const SceneRecord& record : scenes) {
    auto& [encoder, own] = by_segment[record.scene.segment];
    const auto last = encoder.latest();
    encoder.push(record.scene);
    const ByteView frame = encoder.encode(last, true, true);
    own.push_back({{frame.begin(), frame.end()}, record.stale, record.vehicles});
    for (const Contributor& contributor : record.vehicles) {
      if (named.insert(contributor.vehicle).second) packed.names.push_back(name_of(contributor.vehicle));
    }
  }
  std::string withheld;
  for (auto& [segment, entry] : by_segment) {
    for (const PackedScene& one : entry.second) withheld += withheld_in(one.vehicles);
    packed.by_segment.push_back(std::move(entry.second));
  }
  Bytes block = squeezed(packed);
  if (!withheld.empty()) append_annex(squeezed(withheld), block);
  return block;
}

void unpack_scenes(ByteView block, records::VehicleNames& names, std::vector<SceneRecord>& out) {
  auto packed = unsqueezed<PackedScenes>(block);
  for (const std::string& name : packed.names) names.add(name);
  const ByteView annex = annex_of(block);
  const std::string causes = annex.empty() ? "" : unsqueezed<std::string>(annex);
  std::string_view withheld = causes;
  for (std::vector<PackedScene>& own : packed.by_segment) {
    std::optional<wire::DecodedFrame> held;
    for (PackedScene& one : own) {
      held = wire::decode_scene(one.frame, held ? &*held : nullptr);
      if (!held) return require(false);
      take_withheld(withheld, one.vehicles);
      out.push_back({wire::scene_of(held->frame), one.stale, std::move(one.vehicles)});
    }
  }
}

}  // namespace harborline::incidents
