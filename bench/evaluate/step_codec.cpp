#include "evaluate/step_codec.h"

namespace harborline::evaluate {
namespace {

using Row = StepCodec::Row;

enum Column : std::uint8_t {
  kX,
  kY,
  kVelocityX,
  kVelocityY,
  kHeading,
  kSigma,
  kConfidence,
  kLength,
  kWidth,
  kHeight,
  kKind,
  kGiven,  // Which of a detection's optional fields are there, or how many see a true object.
  kId
};
enum Given : std::uint8_t { kHasId = 1, kHasVelocity = 2, kHasHeading = 4 };

std::int32_t hundredths(float value) { return static_cast<std::int32_t>(std::lrint(value * 100)); }
float from_hundredths(std::int32_t value) { return static_cast<float>(value) / 100; }

Row row_of(Vec2 place, Vec2 velocity, float heading_deg, Size size, ObjectClass kind, std::uint32_t id) {
  return {hundredths(place.x),
          hundredths(place.y),
          hundredths(velocity.x),
          hundredths(velocity.y),
          hundredths(heading_deg / 10),
          0,
          0,
          hundredths(size.length),
          hundredths(size.width),
          hundredths(size.height),
          raw(kind),
          0,
          static_cast<std::int32_t>(id)};
}

Row row_of(const Detection& object) {
  Row row = row_of(object.offset, object.velocity.value_or(Vec2{}), object.heading_deg.value_or(0),
                   object.size, object.kind, object.id.value_or(0));
  row[kSigma] = hundredths(object.sigma_m);
  row[kConfidence] = hundredths(object.confidence);
  row[kGiven] = (object.id ? kHasId : 0) | (object.velocity ? kHasVelocity : 0) |
                (object.heading_deg ? kHasHeading : 0);
  return row;
}

Row row_of(const TrueObject& object) {
  Row row = row_of(object.position, object.velocity, object.heading_deg, object.size, object.kind, object.id);
  row[kGiven] = static_cast<std::int32_t>(object.seen_clearly_by);
  return row;
}

TrueObject true_object_of(const Row& row) {
  const auto pair = [&](Column first) {
    return Vec2{from_hundredths(row[first]), from_hundredths(row[first + 1])};
  };
  return {static_cast<std::uint32_t>(row[kId]),
          static_cast<ObjectClass>(row[kKind]),
          pair(kX),
          pair(kVelocityX),
          from_hundredths(row[kHeading]) * 10,
          {from_hundredths(row[kLength]), from_hundredths(row[kWidth]), from_hundredths(row[kHeight])},
          std::nullopt,
          static_cast<std::uint32_t>(row[kGiven])};
}

Detection detection_of(const Row& row) {
  const TrueObject box = true_object_of(row);
  const auto given = [&](Given field, auto value) {
    return (row[kGiven] & field) != 0 ? std::optional(value) : std::nullopt;
  };
  return {given(kHasId, box.id),
          box.kind,
          box.position,
          given(kHasVelocity, box.velocity),
          given(kHasHeading, box.heading_deg),
          box.size,
          from_hundredths(row[kSigma]),
          from_hundredths(row[kConfidence])};
}

// Each row names the one in `last` that it is a change to, then which columns changed, then by how much.
void write_rows(const auto& objects, std::vector<Row>& last, Bytes& out) {
  absl::flat_hash_map<std::int32_t, std::size_t> index_of(last.size());
  for (std::size_t index = 0; index < last.size(); ++index) index_of[last[index][kId]] = index;
  std::vector<Row> rows;
  rows.reserve(objects.size());
  Writer{out}.varint(objects.size());
  const auto put = [&](std::uint32_t value) {
    for (; value >= 0x80; value >>= 7) out.push_back(static_cast<std::uint8_t>(value | 0x80));
    out.push_back(static_cast<std::uint8_t>(value));
  };
  for (const auto& object : objects) {
    const Row& row = rows.emplace_back(row_of(object));
    const auto known = index_of.find(row[kId]);
    const std::size_t base = row[kId] != 0 && known != index_of.end() ? known->second : rows.size() - 1;
    const Row from = base < last.size() ? last[base] : Row{};
    std::uint32_t changed = 0;
    for (std::size_t column = 0; column < row.size(); ++column)
      changed |= (row[column] != from[column] ? 1U : 0U) << column;
    put(base);
    put(changed);
    for (; changed != 0; changed &= changed - 1) {
      const int column = std::countr_zero(changed);
      const std::uint32_t change = static_cast<std::uint32_t>(row[column]) - from[column];
      put(change << 1 ^ (0 - (change >> 31)));
    }
  }
  last = std::move(rows);
}

void read_rows(Reader& in, std::vector<Row>& last) {
  std::vector<Row> rows(std::min<std::size_t>(in.varint(), in.rest().size()));
  for (Row& row : rows) {
    if (const std::size_t base = in.varint(); base < last.size()) row = last[base];
    for (auto changed = in.varint() & ((1U << row.size()) - 1); changed != 0; changed &= changed - 1) {
      const auto change = static_cast<std::uint32_t>(in.varint());
      std::int32_t& value = row[std::countr_zero(changed)];
      value = static_cast<std::int32_t>(value + (change >> 1 ^ (0 - (change & 1))));
    }
    if (static_cast<std::uint32_t>(row[kKind]) >= kObjectClassCount) in.fail();
  }
  last = std::move(rows);
}

// These serve both directions. A writer is given the counts first, and so is a reader.
void sender_fields(auto& io, auto& recorded) {
  auto& report = recorded.report;
  io(recorded.vehicle, recorded.group, recorded.make, recorded.station, recorded.thinned, recorded.arrives,
     report.measured, report.position, report.heading_deg, report.speed_mps, report.sigma_m, report.size,
     report.range_m, report.fov_deg);
}

void truth_fields(auto& io, auto& truth) {
  io(truth.time, truth.hot);
  for (auto& vehicle : truth.joined) io(vehicle.name, vehicle.group, vehicle.liar, vehicle.thinned);
  for (auto& lie : truth.lies)
    io(lie.liar, lie.kind, lie.script, lie.target, lie.object, lie.place, lie.active, lie.witnessed);
}

}  // namespace

Bytes StepCodec::encode(const TruthFrame& truth, const std::vector<RecordedReport>& reports) {
  Bytes bytes;
  Writer out(bytes);
  for (const std::size_t count : {truth.joined.size(), truth.lies.size(), reports.size()}) out.varint(count);
  truth_fields(out, truth);
  out(truth.objects.has_value());
  if (truth.objects) {
    write_rows(*truth.objects, last_true_, bytes);
    for (const TrueObject& object : *truth.objects) out(object.vehicle);
  }
  for (const RecordedReport& recorded : reports) {
    sender_fields(out, recorded);
    write_rows(recorded.report.objects, last_reported_[recorded.vehicle], bytes);
  }
  return bytes;
}

bool StepCodec::decode(ByteView bytes, TruthFrame& truth, std::vector<RecordedReport>& reports) {
  Reader in(bytes);
  truth = {};
  const auto count = [&] { return std::min<std::size_t>(in.varint(), bytes.size()); };
  truth.joined.resize(count());
  truth.lies.resize(count());
  reports.assign(count(), {});
  truth_fields(in, truth);
  bool has_objects = false;
  in(has_objects);
  if (has_objects) {
    read_rows(in, last_true_);
    std::vector<TrueObject>& objects = truth.objects.emplace();
    for (const Row& row : last_true_) in(objects.emplace_back(true_object_of(row)).vehicle);
  }
  for (RecordedReport& recorded : reports) {
    sender_fields(in, recorded);
    std::vector<Row>& rows = last_reported_[recorded.vehicle];
    read_rows(in, rows);
    recorded.report.objects.resize(rows.size());
    std::ranges::transform(rows, recorded.report.objects.begin(), detection_of);
  }
  return in.ok() && in.rest().empty();
}

}  // namespace harborline::evaluate
