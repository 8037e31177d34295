//! The files behind the console's map: terrain from MBTiles, and a fire's perimeter from GeoJSON.
//!
//! Each is opened anew for every read, so a file can be replaced while the node runs.

use std::fs;
use std::path::{Path, PathBuf};

use geojson::{GeoJson, Geometry, GeometryValue};
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The perimeter of the largest fire, as its agency publishes it, is a few megabytes.
const OVERLAY_BYTES_MAX: u64 = 32 << 20;
const ZOOM_MAX: u8 = 24;

#[derive(Debug, Clone, Default)]
pub struct MapFiles {
    pub tiles: Option<PathBuf>,
    pub overlay: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error("can't use {path} as the map's {role}: {cause}")]
pub struct MapError {
    path: PathBuf,
    role: &'static str,
    cause: Cause,
}

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// What there is to draw.
#[derive(Serialize, JsonSchema)]
pub struct MapIndex {
    tiles: Option<TileSet>,
    /// It changes whenever the overlay's file does.
    overlay: Option<String>,
    /// Why a file that was given can't be used now.
    problems: Vec<String>,
}

#[derive(Serialize, JsonSchema)]
struct TileSet {
    min_zoom: u8,
    max_zoom: u8,
    attribution: Option<String>,
}

/// A tile of the web's usual grid, whose rows count from the north.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TileQuery {
    z: u8,
    x: u32,
    y: u32,
}

/// Each ring, line and point of the file, as a list of longitudes and latitudes.
#[derive(Default, Serialize, JsonSchema)]
pub struct Overlay {
    paths: Vec<Vec<[f64; 2]>>,
}

fn with<T>(
    path: &Option<PathBuf>,
    role: &'static str,
    read: impl FnOnce(&Path) -> Result<T, Cause>,
) -> Result<Option<T>, MapError> {
    let read = |path: &PathBuf| match fs::metadata(path)?.is_file() {
        true => read(path),
        false => Err("it is not a file".into()),
    };
    path.as_ref().map(|path| read(path).map_err(|cause| MapError { path: path.clone(), role, cause })).transpose()
}

fn open_tiles(path: &Path) -> rusqlite::Result<Connection> {
    Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)
}

fn describe_tiles(path: &Path) -> Result<TileSet, Cause> {
    let file = open_tiles(path)?;
    let not_mbtiles = |error| format!("it is not an MBTiles file ({error})");
    let fact = |name: &str| {
        let value =
            file.query_row("SELECT value FROM metadata WHERE name = ?", [name], |row| row.get::<_, Option<String>>(0));
        value.optional().map(Option::flatten).map_err(not_mbtiles)
    };
    if matches!(fact("format")?.as_deref(), Some("pbf" | "mvt")) {
        return Err("it has vector tiles; export them as PNG, JPEG or WebP".into());
    }
    let zooms = "SELECT (SELECT min(zoom_level) FROM tiles), (SELECT max(zoom_level) FROM tiles)";
    match file.query_row(zooms, [], |row| Ok((row.get(0)?, row.get(1)?))).map_err(not_mbtiles)? {
        (Some(min_zoom), Some(max_zoom)) => Ok(TileSet { min_zoom, max_zoom, attribution: fact("attribution")? }),
        _ => Err("it has no tiles".into()),
    }
}

impl Overlay {
    fn read(path: &Path) -> Result<Self, Cause> {
        if fs::metadata(path)?.len() > OVERLAY_BYTES_MAX {
            return Err(format!("it is over {} MiB; simplify its outlines", OVERLAY_BYTES_MAX >> 20).into());
        }
        let not_geojson = |error| format!("it is not GeoJSON ({error})");
        let given = serde_json::from_str(&encoding_rs::UTF_8.decode(&fs::read(path)?).0).map_err(not_geojson)?;
        if let Some(crs) = echelon_api::foreign_crs(&given) {
            return Err(format!("its crs is {crs}; export it in WGS 84 (EPSG:4326)").into());
        }
        let geometries = match serde_json::from_value(given).map_err(not_geojson)? {
            GeoJson::Geometry(geometry) => vec![geometry],
            GeoJson::Feature(feature) => Vec::from_iter(feature.geometry),
            GeoJson::FeatureCollection(all) => all.into_iter().filter_map(|feature| feature.geometry).collect(),
        };
        let mut overlay = Self::default();
        geometries.into_iter().try_for_each(|geometry| overlay.add(geometry))?;
        if overlay.paths.is_empty() { Err("it has no shapes".into()) } else { Ok(overlay) }
    }

    fn add(&mut self, geometry: Geometry) -> Result<(), Cause> {
        use GeometryValue::*;
        let paths = match geometry.value {
            Point { coordinates } => vec![vec![coordinates]],
            MultiPoint { coordinates } => coordinates.into_iter().map(|point| vec![point]).collect(),
            LineString { coordinates } => vec![coordinates],
            MultiLineString { coordinates } | Polygon { coordinates } => coordinates,
            MultiPolygon { coordinates } => coordinates.concat(),
            GeometryCollection { geometries } => return geometries.into_iter().try_for_each(|part| self.add(part)),
        };
        let in_degrees = |point: &geojson::Position| match *point.as_slice() {
            [lon, lat, ..] if lon.abs() <= 360.0 && lat.abs() <= 90.0 => Ok([lon, lat]),
            ref other => Err(format!("{other:?} is not a longitude and a latitude; export it in WGS 84 (EPSG:4326)")),
        };
        for path in paths {
            self.paths.push(path.iter().map(in_degrees).collect::<Result<_, _>>()?);
        }
        Ok(())
    }
}

impl MapFiles {
    pub fn check(&self) -> Result<(), MapError> {
        with(&self.tiles, "tiles", describe_tiles)?;
        self.overlay().map(drop)
    }

    pub fn index(&self) -> MapIndex {
        let tiles = with(&self.tiles, "tiles", describe_tiles);
        let overlay = with(&self.overlay, "overlay", |path| {
            use std::os::unix::fs::MetadataExt;
            Ok(fs::metadata(path).map(|file| format!("{}.{}.{}", file.ctime(), file.ctime_nsec(), file.len()))?)
        });
        let problems =
            [tiles.as_ref().err(), overlay.as_ref().err()].iter().flatten().map(ToString::to_string).collect();
        MapIndex { tiles: tiles.ok().flatten(), overlay: overlay.ok().flatten(), problems }
    }

    pub fn tile(&self, TileQuery { z, x, y }: TileQuery) -> Result<Option<Vec<u8>>, MapError> {
        // MBTiles counts its rows from the south.
        let row = (1 << z.min(ZOOM_MAX)) - 1 - i64::from(y);
        let query = "SELECT tile_data FROM tiles WHERE zoom_level = ? AND tile_column = ? AND tile_row = ?";
        let read = |path: &Path| Ok(open_tiles(path)?.query_row(query, (z, x, row), |row| row.get(0)).optional()?);
        Ok(with(&self.tiles, "tiles", read)?.flatten())
    }

    pub fn overlay(&self) -> Result<Option<Overlay>, MapError> {
        with(&self.overlay, "overlay", Overlay::read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vector_tiles_are_refused_under_each_of_their_names() {
        for (format, is_vector) in [("jpg", false), ("pbf", true), ("mvt", true)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let tables = format!(
                "CREATE TABLE metadata AS SELECT 'format' AS name, '{format}' AS value;
                 CREATE VIEW tiles AS SELECT 0 AS zoom_level, 0 AS tile_column, 0 AS tile_row, x'00' AS tile_data;"
            );
            Connection::open(&file).unwrap().execute_batch(&tables).unwrap();
            let refusal = MapFiles { tiles: Some(file.path().into()), overlay: None }.check().err();
            assert_eq!(refusal.map(|it| it.to_string().contains("vector")), is_vector.then_some(true), "{format}");
        }
    }

    /// No folder is read-only for root, so the log's name is taken instead. Either way SQLite can't make that file.
    #[test]
    #[should_panic(expected = "bug 5025")]
    fn open_tiles_in_wal_mode_are_read_where_no_log_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("map.mbtiles");
        let tables = "PRAGMA journal_mode = WAL; CREATE TABLE metadata (name, value);
            CREATE TABLE tiles AS SELECT 0 AS zoom_level, 0 AS tile_column, 0 AS tile_row, x'00' AS tile_data;";
        Connection::open(&path).unwrap().execute_batch(tables).unwrap();
        std::os::unix::fs::symlink("no/such/folder", folder.path().join("map.mbtiles-wal")).unwrap();
        let refusal = MapFiles { tiles: Some(path), overlay: None }.check().err();
        assert!(refusal.is_none(), "bug 5025: {refusal:?}");
    }
}
